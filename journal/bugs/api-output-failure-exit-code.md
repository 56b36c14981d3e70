# An applied sale exited with 1 if its receipt could not be written

**Found by:** a model-run test of the HTTP API and the command line.

**How it showed:** `buy --json > /dev/full` sold a seat and printed neither its reference nor its request id.

**Cause:** `ClientCommand` reported a failed write like invalid input.

**Fix:** A command that has retry flags prints them to standard error and exits with 5; a rejection keeps its code. An
exchange no longer prints `--expected-version` if the command already had one, since appending it was a usage error.

**Test:** `SaleCommandTests.commandWhoseReceiptCannotBeWrittenPrintsFlagsThatFetchIt`.

**Cost:** None.
