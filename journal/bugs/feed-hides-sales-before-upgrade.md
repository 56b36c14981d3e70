# The feed hid the sales before an upgrade

**Symptom.** Sell with 0.2.0, stop it, and start this release. `cinnabar events --since TIME`, with a time before that sale and
after the last checkpoint, exited with 0 and omitted the sale. The day of the upgrade reconciled to a part of its sales.

**Cause.** The replica replays the log after its checkpoint. Entries of format 6 emit no events, and the feed stored them as entries
in which nothing happened.

**Fix.** Such an entry is `EntryEvents.UNRECORDED`, and leaves a gap, for which a consumer gets 410. Entries without a format version
follow the entry before them, because `GapFetcher` searches each gap separately. It does not search a gap that its replica has left
itself: at first it did, and in 9 of 600 simulator seeds with `--upgrade` a replica never became complete, because that gap kept growing.

**Test.** `StoredFormatTests.feedHasAGapForReplayedSalesThatRecordedNoEvents`.
