package io.cinnabar.cli.inventory;

import io.cinnabar.cli.support.ClientCommand;
import io.cinnabar.cli.support.UuidConverter;
import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.named.NamedInventory;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.TimedIds;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that uses the inventory by names. */
abstract class InventoryCommand extends ClientCommand {
    /** The least time for which a command can be repeated. */
    private static final Duration RETENTION = Duration.ofMinutes(10);

    private static final Duration REQUEST_ID_LIFETIME = Duration.ofDays(1);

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
                converter = UuidConverter.class,
                description =
                        "Repeating the command with the same id returns the first result. Default: a new timed id, which can be repeated for 24 hours.")
        @Nullable
        UUID requestId;

        private final UUID defaultRequestId = TimedIds.create(REQUEST_ID_LIFETIME);

        final UUID getRequestId() {
            return requestId == null ? defaultRequestId : requestId;
        }

        /** An earlier invocation with the same --request-id may have been applied, unless the cluster has looked it up. */
        @Override
        protected int reportFailure(CinnabarException failure) {
            boolean isUnanswered = switch (failure.getReason()) {
                case TIMEOUT, UNAVAILABLE, BACKPRESSURE, DEADLINE_TOO_FAR -> true;
                default -> false;
            };
            return super.reportFailure(requestId != null && isUnanswered ? failure.withUnknownOutcome() : failure);
        }

        @Override
        protected String getRetryFlags() {
            return "--request-id " + getRequestId();
        }
    }
}
