package io.cinnabar.protocol.inventory;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.CommandFingerprints;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Operation;
import io.cinnabar.protocol.Varints;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a request that the caller states in other terms than a {@link Command}, such as names. Attempts may
 * carry different commands, or a rejection that the caller found itself, and the first final result answers them all.
 *
 * <p>That result is stored in a segment that depends only on the request id. A command's rejection is not final if
 * {@link Rejection.Cause#isResolvedByCaller}.
 *
 * <pre>
 * keys    the home segment, then those of the command
 * body    u8 marker, i32 checksum, u8 mode, bool hasCommand, i32 extension if the marker has one,
 *         the command's envelope or a result
 * mode    whether the result is long-lived, or one of the constants that only a replica sends
 * result  string message, then a command's result, with a {@link DescribedReceipt} in place of a {@link Receipt},
 *         which is compact under a timed request id
 * </pre>
 *
 * @param <T> the value of an accepted request
 */
public final class KeyedCommand<T> implements Operation<KeyedCommand.Outcome<T>> {
    /** In place of an {@link Opcode}. */
    public static final byte MARKER = -1;

    /**
     * A {@link Request#createProbe probe}. Up to format version 6, the markers -2 to -4 also find a result of release 0.1
     * under the wrapped envelope's request id; -2 is otherwise {@link #MARKER}.
     */
    public static final byte PROBE_MARKER = -3;

    /** Gets the request's stored result, or else an empty one. Only clients of release 0.2.0 send it. */
    public static final byte FORMER_RESULT_MARKER = -4;

    /** Is {@link #MARKER} for a fingerprint with an {@link CommandFingerprints extension}. */
    public static final byte EXTENDED_MARKER = -5;

    public static final byte EXTENDED_PROBE_MARKER = -6;

    // Offsets in the body.
    public static final int FINGERPRINT_OFFSET = 1;
    public static final int MODE_OFFSET = 5;
    public static final int HAS_COMMAND_OFFSET = 6;
    public static final int EXTENSION_OFFSET = 7;

    public static final byte LONG_LIVED = 1;

    /**
     * The mode of a lookup under a request id that other callers may have used. It ignores their
     * results. Its result is empty if the state has a record of the request that only the attempt itself can report.
     */
    public static final byte SHARED_ID_LOOKUP = 2;

    /**
     * The mode of a long-lived request whose id a replica derived from a key. In place of a request id, the wrapped envelope has
     * a candidate for the secret of booking ids. Up to format version 7 it only means that the result is long-lived.
     */
    public static final byte DERIVED_LONG_LIVED = 3;

    /** Is {@link #DERIVED_LONG_LIVED} for a result that ends with its deadline. This and the later modes need format version 8. */
    public static final byte DERIVED_SHORT_LIVED = 4;

    public static final byte DERIVED_SHARED_ID_LOOKUP = 5;

    /**
     * The mode of an attempt without a command, whose result is whether keys belong to tokens that the cluster no longer
     * checks. A checksum other than 0 first makes that true.
     */
    public static final byte FORMER_TOKENS = 6;

    /** In format version 6, in the wrapped deadline field, whose low 32 bits are then the fingerprint of a probe's whole command. */
    public static final long FORMER_FINGERPRINT_FLAG = 1L << 32;

    /** In format version 6, in the wrapped deadline field: no other request id has this one's low half. */
    public static final long UNIQUE_LOW_HALF_FLAG = 1L << 33;

    public static final int MAX_MESSAGE_LENGTH = 1000;

    /**
     * The message of a rejection that a lookup can neither store nor attribute to an applied request. It is no result, and the
     * request's outcome is unknown. Only an attempt with an extension gets it.
     */
    public static final String UNSTORED_REJECTION_MESSAGE =
            "the state is at its memory limit, so the result cannot be stored";

    // These constants locate stored results, so they cannot change.
    private static final long FIRST_HOME_SEGMENT_KEY = 0x4B45_5953_0000_0000L;
    private static final int HOME_SEGMENT_COUNT = 256;

    /**
     * What all attempts at one request have in common.
     *
     * @param fingerprint of the request in the caller's terms; another one under the same request id is refused
     * @param isLongLived whether to keep the result beyond the deadline, because the request can be repeated days later
     * @param valueDecoder {@link DescribedReceipt#read} for a booking command, otherwise {@link Change#read}
     */
    public record Request<T>(long fingerprint, boolean isLongLived, Function<ByteReader, T> valueDecoder) {
        public static Request<DescribedReceipt> forBooking(BookingId id, long fingerprint, boolean isLongLived) {
            return new Request<>(fingerprint, isLongLived, reader -> DescribedReceipt.read(reader, id));
        }

        public static Request<Change> forDeparture(long fingerprint, boolean isLongLived) {
            return new Request<>(fingerprint, isLongLived, Change::read);
        }

        /** Returns an attempt that executes {@code command}, unless the request has a result. */
        public KeyedCommand<T> createExecution(Command<?> command) {
            return new KeyedCommand<>(this, /* isProbe= */ false, command, new byte[0]);
        }

        /**
         * Returns an attempt that never executes its command, which therefore needs no details. It gets the request's result,
         * a rejection that the booking's id, reference, version or status causes, or else nothing.
         */
        public Operation<Optional<Outcome<T>>> createProbe(Command<?> withoutDetails) {
            return new Probe<>(new KeyedCommand<>(this, /* isProbe= */ true, withoutDetails, new byte[0]));
        }

        /** Returns an attempt that makes {@code rejection} the request's result, unless it has one. */
        public KeyedCommand<T> createRejection(Rejection rejection, String message) {
            ByteWriter result = new ByteWriter()
                    .writeString(message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)))
                    .writeBoolean(false)
                    .writeEnum(rejection.cause())
                    .writeByte(rejection.lineIndex());
            BookingReference reference = rejection.currentReference();
            if (reference != null) {
                reference.write(result);
                Varints.write(result, rejection.currentVersion());
            }
            return new KeyedCommand<>(this, /* isProbe= */ false, null, result.finish());
        }
    }

    /** {@code message} is that of {@link Request#createRejection}, and empty for the result of a command. */
    public record Outcome<T>(Result<T> result, String message) {}

    private record Probe<T>(KeyedCommand<T> attempt) implements Operation<Optional<Outcome<T>>> {
        @Override
        public boolean isCommand() {
            return true;
        }

        @Override
        public boolean canGrowState() {
            return attempt.canGrowState();
        }

        @Override
        public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
            attempt.encode(writer, requestIdHigh, requestIdLow, deadline);
        }

        @Override
        public Optional<Outcome<T>> decodeResult(ByteReader reader) {
            return reader.getRemaining() == 0 ? Optional.empty() : Optional.of(attempt.decodeResult(reader));
        }
    }

    private final Request<T> request;
    private final byte marker;
    private final @Nullable Command<?> command;
    private final byte[] rejection;

    private KeyedCommand(Request<T> request, boolean isProbe, @Nullable Command<?> command, byte[] rejection) {
        this.request = request;
        if (CommandFingerprints.getExtension(request.fingerprint) == 0) {
            this.marker = isProbe ? PROBE_MARKER : MARKER;
        } else {
            this.marker = isProbe ? EXTENDED_PROBE_MARKER : EXTENDED_MARKER;
        }
        this.command = command;
        this.rejection = rejection;
    }

    public static boolean isProbeMarker(byte marker) {
        return marker == PROBE_MARKER || marker == EXTENDED_PROBE_MARKER;
    }

    public static boolean hasExtension(byte marker) {
        return marker == EXTENDED_MARKER || marker == EXTENDED_PROBE_MARKER;
    }

    /** Returns the offset in the body of the wrapped envelope or the result. */
    public static int getContentOffset(byte marker) {
        return EXTENSION_OFFSET + (hasExtension(marker) ? Integer.BYTES : 0);
    }

    public static long getResultSegmentKey(long requestIdHigh, long requestIdLow) {
        return FIRST_HOME_SEGMENT_KEY + Math.floorMod(Hashes.hashId(requestIdHigh, requestIdLow), HOME_SEGMENT_COUNT);
    }

    /** Reads a result that must be a rejection. */
    public static Outcome<Void> readRejection(ByteReader reader) {
        return readOutcome(reader, unused -> {
            throw new MalformedMessageException("expected a rejection, but the result is accepted");
        });
    }

    @Override
    public boolean isCommand() {
        return true;
    }

    @Override
    public boolean canGrowState() {
        return command != null && command.canGrowState();
    }

    @Override
    public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
        byte[] content = rejection;
        int commandKeyCount = 0;
        if (command != null) {
            ByteWriter envelope = new ByteWriter();
            command.encode(envelope, requestIdHigh, requestIdLow, 0);
            content = envelope.finish();
            commandKeyCount = Envelope.getKeyCount(content, 0);
        }
        int offset = Envelope.begin(writer, 1 + commandKeyCount);
        Envelope.writeKey(writer, getResultSegmentKey(requestIdHigh, requestIdLow), 0);
        for (int keyIndex = 0; keyIndex < commandKeyCount; keyIndex++) {
            Envelope.writeKey(
                    writer, Envelope.getSegmentKey(content, 0, keyIndex), Envelope.getPartMask(content, 0, keyIndex));
        }
        Envelope.writeCommandFields(writer, offset, requestIdHigh, requestIdLow, deadline);
        writer.writeByte(marker)
                .writeInt((int) request.fingerprint)
                .writeBoolean(request.isLongLived)
                .writeBoolean(command != null);
        if (hasExtension(marker)) {
            writer.writeInt(CommandFingerprints.getExtension(request.fingerprint));
        }
        writer.writeBytes(content);
        Envelope.end(writer, offset);
    }

    @Override
    public Outcome<T> decodeResult(ByteReader reader) {
        return readOutcome(reader, request.valueDecoder);
    }

    private static <T> Outcome<T> readOutcome(ByteReader reader, Function<ByteReader, T> valueDecoder) {
        String message = reader.readString();
        return new Outcome<>(
                reader.readBoolean()
                        ? new Result.Accepted<>(valueDecoder.apply(reader))
                        : new Result.Rejected<>(Rejection.readToEnd(reader)),
                message);
    }
}
