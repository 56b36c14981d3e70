# `since` returned events from before that time

- **Found by** a model-run test.
- **Symptom.** With a `since` after the log time, the page and its successors had earlier events.
- **Cause.** A future time gave the latest cursor, and a cursor cannot carry a time.
- **Fix.** The request waits until log time has reached `since`. It gets 400 if that is more than `wait` and 2 s away. The 2 s are for a client that sends its present, which is always ahead of the last entry. `EventFeed.waitForCursorAt` does the same in Java.
- **Tests.** `ReadBoundsTests.aPageSinceAFutureTimeHasNoEarlierEvents`.
- **Cost.** A program that sent a later time must repeat the request once it has passed.
