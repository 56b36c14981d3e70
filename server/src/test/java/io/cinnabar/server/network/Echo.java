package io.cinnabar.server.network;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.Operation;

/** A request whose result is its {@code value}. */
public record Echo(boolean isCommand, long value, int paddingBytes) implements Operation<Long> {
    public static final long INVALID_VALUE = -1;
    static final long ADMINISTRATIVE_VALUE = -2;

    public static Echo createCommand(long value) {
        return new Echo(true, value, 0);
    }

    public static Echo createRead(long value) {
        return new Echo(false, value, 0);
    }

    static long getValue(byte[] array, int offset, boolean isCommand) {
        return Bytes.getLong(
                array,
                isCommand ? Envelope.getCommandBodyOffset(array, offset) : Envelope.getReadBodyOffset(array, offset));
    }

    @Override
    public void encode(ByteWriter writer, long requestIdHigh, long requestIdLow, long deadline) {
        int offset = Envelope.begin(writer, 1);
        Envelope.writeKey(writer, value, Envelope.ALL_PARTS);
        if (isCommand) {
            Envelope.writeCommandFields(writer, offset, requestIdHigh, requestIdLow, deadline);
        }
        writer.writeLong(value).reserve(paddingBytes);
        Envelope.end(writer, offset);
    }

    public byte[] encodeCopies(int count) {
        ByteWriter writer = new ByteWriter();
        for (int index = 0; index < count; index++) {
            encode(writer, 1, index, 0);
        }
        return writer.finish();
    }

    @Override
    public Long decodeResult(ByteReader reader) {
        return reader.readLong();
    }

    /** Only validates; the listener must never execute. */
    public static final class Validator implements StateMachine {

        @Override
        public void validate(byte[] array, int offset, boolean isCommand) {
            int bodyOffset = isCommand
                    ? Envelope.getCommandBodyOffset(array, offset)
                    : Envelope.getReadBodyOffset(array, offset);
            long value = new ByteReader(array, bodyOffset, offset + Envelope.getLength(array, offset) - bodyOffset)
                    .readLong();
            if (value == INVALID_VALUE) {
                throw new MalformedMessageException("value=" + value);
            }
        }

        @Override
        public boolean isAdministrative(byte[] array, int offset) {
            return getValue(array, offset, true) == ADMINISTRATIVE_VALUE;
        }

        @Override
        public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
            throw new UnsupportedOperationException();
        }
    }
}
