package io.cinnabar.timetable.load;

import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.inventory.Change;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.ImportFence;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Result;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Sends the commands of one import. The cluster rejects them all once another import has changed a departure since
 * this object's creation, which must therefore precede the reads on which the commands depend.
 */
final class FencedSubmitter {
    /** The version bits of a UUID make it nonzero. */
    private final long importId = UUID.randomUUID().getMostSignificantBits();

    private final OperationSubmitter submitter;
    private final ImportFence expectedFence;

    FencedSubmitter(OperationSubmitter submitter) {
        this.submitter = submitter;
        expectedFence =
                submitter.submit(new Query.GetImportFence(), null).join().getValue();
    }

    long getImportId() {
        return importId;
    }

    /** Keeps the departure's record. Each method fails with {@link ConcurrentChangeException} if another import has intervened. */
    CompletableFuture<Result<Change>> submitCommand(Command.DepartureCommand command) {
        return submitCommand(command, new byte[0], false);
    }

    CompletableFuture<Result<Change>> submitCommand(
            Command.DepartureCommand command, byte[] record, boolean keepsStatus) {
        return submitter
                .submit(
                        new Command.RecordedImport(
                                new Command.FencedImport(importId, expectedFence, command), record, keepsStatus),
                        null)
                .thenApply(FencedSubmitter::requireNoOtherImport);
    }

    void storeFeedRecords(byte[] records) {
        requireNoOtherImport(submitter
                        .submit(new Command.SetFeedRecords(importId, expectedFence, records), null)
                        .join())
                .getValue();
    }

    private static Result<Change> requireNoOtherImport(Result<Change> result) {
        if (!result.isAccepted() && result.getRejection().cause() == Rejection.Cause.CONCURRENT_IMPORT) {
            throw new ConcurrentChangeException(
                    "another import has changed departures since this one compared them; repeat the import when the other has ended");
        }
        return result;
    }
}
