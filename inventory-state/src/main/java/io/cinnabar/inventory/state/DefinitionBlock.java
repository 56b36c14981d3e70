package io.cinnabar.inventory.state;

import io.cinnabar.engine.image.Image;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.inventory.DefinitionCodec;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.StopTimes;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The block with what a sale before the train's start does not need: the times, state and definition of a departure.
 *
 * <pre>
 *  0  i32  the bytes of this block
 *  4  u16  the offset of the state
 *  6  u16  the offset of the definition
 *  8  i64  the scheduled close time
 * 16  i64  the scheduled retire time
 * 24  i64  the arrival time
 * 32  i64  per stop, unless all equal the arrival time: when the train leaves it
 *     the {@link DepartureState}, the import's record if any, and the definition as {@link DefinitionCodec} encodes it
 * </pre>
 */
final class DefinitionBlock {
    private static final int STATE_FIELD_OFFSET = 4;
    private static final int DEFINITION_FIELD_OFFSET = 6;
    private static final int CLOSE_TIME_OFFSET = 8;
    private static final int RETIRE_TIME_OFFSET = 16;
    private static final int ARRIVAL_TIME_OFFSET = 24;
    private static final int LEAVE_TIMES_OFFSET = 32;

    private DefinitionBlock() {}

    static ByteWriter encode(
            DepartureDefinition definition, DepartureState state, byte[] importRecord, StopTimes times) {
        ByteWriter writer = new ByteWriter(1024);
        writer.reserve(CLOSE_TIME_OFFSET);
        writer.writeLong(toLogTime(definition.salesCloseTime()))
                .writeLong(toLogTime(definition.retireTime()))
                .writeLong(times.getArrivalTime());
        if (times.getFirstLeaveTime() != times.getArrivalTime()) {
            for (int stopIndex = 0; stopIndex < definition.stops().size(); stopIndex++) {
                writer.writeLong(times.getLeaveTime(stopIndex));
            }
        }
        appendState(writer, state, importRecord);
        return writer.writeBytes(DefinitionCodec.encode(definition));
    }

    /** Returns the content of {@code block} with another state, but the same times. It decodes nothing. */
    static ByteWriter encodeWithState(Image image, int block, DepartureState state, byte[] importRecord) {
        ByteWriter writer = new ByteWriter(1024);
        copyRange(image, block, block + image.getChar(block + STATE_FIELD_OFFSET), writer);
        appendState(writer, state, importRecord);
        writeDefinition(image, block, writer);
        return writer;
    }

    static int create(Image image, ByteWriter content) {
        int block = image.allocate(content.getLength());
        image.putBytes(block, content.getArray(), 0, content.getLength());
        image.putInt(block, content.getLength());
        return block;
    }

    static void free(Image image, int block) {
        image.free(block, image.getInt(block));
    }

    /** Converts a scheduled time, where null means never. */
    static long toLogTime(@Nullable Instant time) {
        return time == null ? Long.MAX_VALUE : time.toEpochMilli();
    }

    static long getScheduledCloseTime(Image image, int block) {
        return image.getLong(block + CLOSE_TIME_OFFSET);
    }

    static long getScheduledRetireTime(Image image, int block) {
        return image.getLong(block + RETIRE_TIME_OFFSET);
    }

    static long getArrivalTime(Image image, int block) {
        return image.getLong(block + ARRIVAL_TIME_OFFSET);
    }

    static long getLeaveTime(Image image, int block, int stopIndex) {
        return image.getChar(block + STATE_FIELD_OFFSET) == LEAVE_TIMES_OFFSET
                ? getArrivalTime(image, block)
                : image.getLong(block + LEAVE_TIMES_OFFSET + stopIndex * Long.BYTES);
    }

    /** Writes the state, followed by the import's record. */
    static void writeState(Image image, int block, ByteWriter target) {
        copyRange(image, block + image.getChar(block + STATE_FIELD_OFFSET), locateDefinition(image, block), target);
    }

    static void writeDefinition(Image image, int block, ByteWriter target) {
        copyRange(image, locateDefinition(image, block), block + image.getInt(block), target);
    }

    /** Writes the encoded departure id, with which the definition starts: a string and a 32-bit date. */
    static void writeId(Image image, int block, ByteWriter target) {
        int offset = locateDefinition(image, block);
        copyRange(image, offset, offset + Short.BYTES + image.getChar(offset) + Integer.BYTES, target);
    }

    private static void appendState(ByteWriter writer, DepartureState state, byte[] importRecord) {
        Bytes.putShort(writer.getArray(), STATE_FIELD_OFFSET, writer.getLength());
        state.write(writer);
        writer.writeBytes(importRecord);
        Bytes.putShort(writer.getArray(), DEFINITION_FIELD_OFFSET, writer.getLength());
    }

    private static int locateDefinition(Image image, int block) {
        return block + image.getChar(block + DEFINITION_FIELD_OFFSET);
    }

    private static void copyRange(Image image, int offset, int endOffset, ByteWriter target) {
        int targetOffset = target.reserve(endOffset - offset);
        image.getBytes(offset, target.getArray(), targetOffset, endOffset - offset);
    }
}
