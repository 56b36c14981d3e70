# A trip at an untimed stop of a kept section sold its seats again

**Found by** a model-run check of earlier fixes. An operator changed A-B-C-D to A-B-D, with no time at D. An edition listed A-B and C-D
as two trains. With `--keep-manual`, a seat that was booked to D sold again.

**Cause.** `Confirmation.streamKeptEnd` searches by station and time, which skips calls without a time.

**Fix.** `boundUntimedCalls` gives such a call the whole time of the kept section, and 12 more hours if its outer end has no time.

**Test.** `ManualChangeTests.asksAboutATripAtAnUntimedStopOfAKeptSection`.

**Cost.** Each new train at that stop in that interval, or within three hours of it, needs a row once.

**Limit.** By the code, a trip with another number and `trip_id` is still missed beyond that interval, or if
[the feed has no time for its call](import-untimed-feed-call-sells-twice.md).
