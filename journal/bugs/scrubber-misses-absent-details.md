# The scrubber missed details that were absent from the middle of a run

- **Found by** a model's review of the tests.
- **Symptom.** None before a read or the daily purge of those details. A diverged source can omit them from a transfer.
- **Cause.** The scrubber checked only that a run's range covers each id that an image refers to.
- **Fix.** A pass notes the ids that it reads, in a bitmap of at most 16 MiB whose range rotates. The next pass reads each referenced id that was absent, so a collection between the passes causes no false report. Collecting all referenced ids instead would take 3 to 4 bytes of heap for each booking. A record that is replaced together with its checksum stays undetected, since no image keeps a checksum for each record.
- **Test.** `ScrubberTests.detailsThatAreAbsentFromTheMiddleOfTheirRunAreReportedByTheSecondPass`.
- **Cost.** Up to two such bitmaps on the heap.
