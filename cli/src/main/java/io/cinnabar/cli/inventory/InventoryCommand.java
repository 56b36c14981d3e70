package io.cinnabar.cli.inventory;

import io.cinnabar.cli.support.ClientCommand;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.OperationSubmitter;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that uses the inventory by names. */
abstract class InventoryCommand extends ClientCommand {
    /** The deadline of a command, and so the least time for which its result is kept. */
    private static final Duration RETENTION = Duration.ofMinutes(10);

    abstract int run(NamedInventory inventory) throws IOException;

    @Override
    protected final int run() throws IOException {
        return run(new NamedInventory(
                OperationSubmitter.forClient(getClient(), RETENTION), NamedInventory.DEFAULT_CACHE_CAPACITY));
    }

    /** A command that changes the inventory, and so has a request id. */
    abstract static class Write extends InventoryCommand {
        @Option(
                names = "--request-id",
                paramLabel = "UUID",
                description = "Repeating the command with the same id returns the first result. Default: random.")
        @Nullable
        UUID requestId;

        final UUID getRequestId() {
            if (requestId == null) {
                requestId = UUID.randomUUID();
            }
            return requestId;
        }

        @Override
        protected String getRetryFlags() {
            return "--request-id " + getRequestId();
        }
    }
}
