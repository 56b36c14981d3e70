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
import java.util.UUID;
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
 * body    u8 marker, i32 fingerprint, bool isLongLived, bool hasCommand, the command's envelope or a result
 * result  string message, then a command's result, with a {@link DescribedReceipt} in place of a {@link Receipt}
 * </pre>
 *
 * @param <T> the value of an accepted request
 */
public final class KeyedCommand<T> implements Operation<KeyedCommand.Outcome<T>> {
    /** In place of an {@link Opcode}. */
    public static final byte MARKER = -1;

    /**
     * The wrapped envelope has the request id under which release 0.1 sent that command alone. A result that is stored for
     * it becomes the request's, and the command is not executed.
     */
    public static final byte FORMER_ID_MARKER = -2;

    /** Is {@link #FORMER_ID_MARKER} for a {@link Request#createProbe probe}, whose result is empty if it finds none. */
    public static final byte PROBE_MARKER = -3;

    /** Is {@link #FORMER_ID_MARKER}, but never executes the command. The result is empty if release 0.1 stored none. */
    public static final byte FORMER_RESULT_MARKER = -4;

    // Offsets in the body.
    public static final int FINGERPRINT_OFFSET = 1;
    public static final int LONG_LIVED_OFFSET = 5;
    public static final int HAS_COMMAND_OFFSET = 6;
    public static final int CONTENT_OFFSET = 7;

    /**
     * At {@link #LONG_LIVED_OFFSET}, in a lookup under a request id that other callers may have used. It ignores their
     * results. Its result is empty if the state has a record of the request that only the attempt itself can report.
     */
    public static final byte SHARED_ID_LOOKUP = 2;

    /** In the wrapped envelope's deadline field, whose low 32 bits are then the fingerprint of a probe's whole command. */
    public static final long FORMER_FINGERPRINT_FLAG = 1L << 32;

    /** In the wrapped envelope's deadline field: {@link FormerId#isLowHalfUnique}. */
    public static final long UNIQUE_LOW_HALF_FLAG = 1L << 33;

    public static final int MAX_MESSAGE_LENGTH = 1000;

    // These constants locate stored results, so they cannot change.
    private static final long FIRST_HOME_SEGMENT_KEY = 0x4B45_5953_0000_0000L;
    private static final int HOME_SEGMENT_COUNT = 256;

    /**
     * The request id under which release 0.1 would send a command.
     *
     * @param isLowHalfUnique whether no other request has the low half of {@code id}, which depends on no definition
     */
    public record FormerId(UUID id, boolean isLowHalfUnique) {}

    /**
     * What all attempts at one request have in common.
     *
     * @param fingerprint of the request in the caller's terms; another one under the same request id is refused
     * @param isLongLived whether to keep the result beyond the deadline, because the request can be repeated days later
     * @param valueDecoder {@link DescribedReceipt#read} for a booking command, otherwise {@link Change#read}
     */
    public record Request<T>(int fingerprint, boolean isLongLived, Function<ByteReader, T> valueDecoder) {
        public static Request<DescribedReceipt> forBooking(int fingerprint, boolean isLongLived) {
            return new Request<>(fingerprint, isLongLived, DescribedReceipt::read);
        }

        public static Request<Change> forDeparture(int fingerprint, boolean isLongLived) {
            return new Request<>(fingerprint, isLongLived, Change::read);
        }

        /** Returns an attempt that executes {@code command}, unless the request has a result. */
        public KeyedCommand<T> createExecution(Command<?> command) {
            return new KeyedCommand<>(this, MARKER, command, null, 0, new byte[0]);
        }

        /** Is {@link #createExecution(Command)}, but also finds a result that release 0.1 stored under {@code formerId}. */
        public KeyedCommand<T> createExecution(Command<?> command, FormerId formerId) {
            return new KeyedCommand<>(this, FORMER_ID_MARKER, command, formerId, 0, new byte[0]);
        }

        /**
         * Returns an attempt that never executes {@code command}, and so sends only {@code withoutDetails}. It gets the
         * request's result, that of release 0.1, a rejection that the booking's id, reference, version or status causes, or else nothing.
         */
        public Operation<Optional<Outcome<T>>> createProbe(
                Command<?> command, Command<?> withoutDetails, FormerId formerId) {
            ByteWriter envelope = new ByteWriter();
            command.encode(envelope, 0, formerId.id.getLeastSignificantBits(), 0);
            long fingerprintField = FORMER_FINGERPRINT_FLAG
                    | Integer.toUnsignedLong(CommandFingerprints.computeFingerprint(envelope.getArray(), 0));
            return new Probe<>(
                    new KeyedCommand<>(this, PROBE_MARKER, withoutDetails, formerId, fingerprintField, new byte[0]));
        }

        /** Returns an attempt that gets the request's result, or that of {@code command} in release 0.1, or else nothing. */
        public Operation<Optional<Outcome<T>>> createFormerResultLookup(Command<?> command, FormerId formerId) {
            return new Probe<>(new KeyedCommand<>(this, FORMER_RESULT_MARKER, command, formerId, 0, new byte[0]));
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
            return new KeyedCommand<>(this, MARKER, null, null, 0, result.finish());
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
    private final @Nullable FormerId formerId;
    private final long wrappedDeadlineField;
    private final byte[] rejection;

    private KeyedCommand(
            Request<T> request,
            byte marker,
            @Nullable Command<?> command,
            @Nullable FormerId formerId,
            long fingerprintField,
            byte[] rejection) {
        this.request = request;
        this.marker = marker;
        this.command = command;
        this.formerId = formerId;
        this.wrappedDeadlineField =
                fingerprintField | (formerId != null && formerId.isLowHalfUnique ? UNIQUE_LOW_HALF_FLAG : 0);
        this.rejection = rejection;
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
    public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
        byte[] content = rejection;
        int commandKeyCount = 0;
        if (command != null) {
            ByteWriter envelope = new ByteWriter();
            UUID commandId = formerId != null ? formerId.id : new UUID(requestIdHigh, requestIdLow);
            command.encode(
                    envelope,
                    commandId.getMostSignificantBits(),
                    commandId.getLeastSignificantBits(),
                    wrappedDeadlineField);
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
                .writeInt(request.fingerprint)
                .writeBoolean(request.isLongLived)
                .writeBoolean(command != null)
                .writeBytes(content);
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
