# No row could decide one start of a repeated trip

**Found by** a model-run test of imports. After a trip of `frequencies.txt` moved by 12 minutes, every name left its booked
departure ambiguous.

**Cause.** A row applied to all starts of the trip, and each got its new start time as a suffix.

**Fix.** An optional column `start_time` selects one start, whose name is used as it is. The message prints that row.

**Test.** `ConfirmationTests.decidesOneStartOfARepeatedTrip`.

**Cost.** None.
