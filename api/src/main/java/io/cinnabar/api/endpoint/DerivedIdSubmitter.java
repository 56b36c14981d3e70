package io.cinnabar.api.endpoint;

import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.KeyedCommand;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Marks the attempts of one request as having an id that this replica derived from a key. From format version 8 the state keeps
 * their records apart from those under ids that callers choose, and gives a sale a booking id that no caller can compute.
 */
final class DerivedIdSubmitter implements OperationSubmitter {
    /** Becomes the secret of each partition that has none when this process first sells there. */
    private static final UUID SECRET_CANDIDATE = UUID.randomUUID();

    /** These bits of an envelope's request id must agree with its keys. */
    private static final long RESULT_PART_BITS = Envelope.RESULT_PART_COUNT - 1;

    /** A keyed command, its probe or its lookup. */
    final class Attempt<R> implements Operation<R> {
        private final Operation<R> keyed;

        private Attempt(Operation<R> keyed) {
            this.keyed = keyed;
        }

        @Override
        public boolean isCommand() {
            return true;
        }

        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            int offset = writer.getLength();
            keyed.encode(writer, requestIdHigh, requestIdLow, deadline);
            byte[] array = writer.getArray();
            int bodyOffset = Envelope.getCommandBodyOffset(array, offset);
            array[bodyOffset + KeyedCommand.MODE_OFFSET] = convertMode(array[bodyOffset + KeyedCommand.MODE_OFFSET]);
            if (array[bodyOffset + KeyedCommand.HAS_COMMAND_OFFSET] != 0) {
                Envelope.setRequestId(
                        array,
                        bodyOffset + KeyedCommand.getContentOffset(array[bodyOffset]),
                        SECRET_CANDIDATE.getMostSignificantBits(),
                        (SECRET_CANDIDATE.getLeastSignificantBits() & ~RESULT_PART_BITS)
                                | (requestIdLow & RESULT_PART_BITS));
            }
        }

        @Override
        public R decodeResult(ByteReader reader) {
            return keyed.decodeResult(reader);
        }

        /** Reads what follows {@code ID_EXPIRED}. */
        void decodeExpiry(ByteReader reader) {
            if (reader.getRemaining() > 0) {
                expiredBookingId = new BookingId(reader.readLong(), reader.readLong());
            }
        }
    }

    private final OperationSubmitter delegate;
    private final IntSupplier clusterVersion;
    private volatile @Nullable BookingId expiredBookingId;

    DerivedIdSubmitter(OperationSubmitter delegate, IntSupplier clusterVersion) {
        this.delegate = delegate;
        this.clusterVersion = clusterVersion;
    }

    @Override
    public <R> CompletableFuture<R> submit(Operation<R> operation, @Nullable UUID requestId) {
        return delegate.submit(requestId == null ? operation : new Attempt<>(operation), requestId);
    }

    @Override
    public boolean isRequestIdReused(Throwable failure) {
        return delegate.isRequestIdReused(failure);
    }

    @Override
    public Throwable markOutcomeUnknown(Throwable failure) {
        return delegate.markOutcomeUnknown(failure);
    }

    /** Returns the booking id of a sale under the request id, if the state has named it in refusing an expired key. */
    @Nullable
    BookingId findExpiredBookingId() {
        return expiredBookingId;
    }

    /** An attempt that can sell has the same bytes in both versions, so no sale depends on when this replica learns of an upgrade. */
    private byte convertMode(byte mode) {
        if (mode == KeyedCommand.LONG_LIVED) {
            return KeyedCommand.DERIVED_LONG_LIVED;
        }
        if (clusterVersion.getAsInt() < FormatVersion.V8) {
            return mode;
        }
        return mode == KeyedCommand.SHARED_ID_LOOKUP
                ? KeyedCommand.DERIVED_SHARED_ID_LOOKUP
                : KeyedCommand.DERIVED_SHORT_LIVED;
    }
}
