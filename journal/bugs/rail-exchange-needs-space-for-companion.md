# An exchange required a wheelchair space for the companion too

**Found by.** A model-run test.

**Symptom.** After one berth of a compartment was refunded, the remaining wheelchair berth and ordinary berth could not be exchanged to an identical, empty train.

**Cause.** The new line required of each seat every restricted property that any replaced seat had.

**Fix.** The exchange splits such a line, as a move does. The further parts follow the requested lines, so index `i` of a result belongs to the requested line `i % lineCount`. A request with other counts must state who needs the space.

**Options.** Parts next to their line would read better, but a retry has only the request and the stored receipt, which names no trains, and so could not assign them.

**Test.** `WheelchairSpaceTests`.

**Cost.** `added_lines` can be longer than the request's lines. If only a later one of several lines needs a split, the answer is 400.
