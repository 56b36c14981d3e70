# A follower whose clock had run fast stepped log time forward once it led

**Found by** a model-run check of [the fix for late entries](late-entry-hides-outage.md), which caused it.

**How it showed.** One follower's clock was 10 s behind, and a preloaded library slewed it to the right time at 8.3%, as chrony
does by default. When that replica became the leader, log time stepped 9.9 s ahead of every clock, and a hold of 7 s expired after 1.4 s.

**Cause.** That fix kept measuring from an earlier entry while log time advanced at under 98% of the monotonic clock's rate.
Slewing changes that clock too. Every entry then looked late, and the error was never forgotten.

**Fix.** Each interval between arrivals counts a fifth short, but at most 200 ms. While entries arrive steadily the delay
therefore falls to zero beside any clock that Linux can slew, and a pause still counts almost whole. A lower fixed rate was
rejected, because it would hide that share of every outage.

**Test.** `LogTimeTests.newLeaderWhoseClocksRanFastContinuesTheLogTime` fails without the fix.

**Cost.** Beside a slow clock in a bare majority, log time may omit up to a fifth of the time that the new leader spent catching up.
