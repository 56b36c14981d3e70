package io.cinnabar.engine.checkpoint;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.details.DetailsConsumer;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;

/**
 * Each segment has slots that refer to details. A command fills or clears one slot in each of its segments, so the
 * details of a command with several keys are shared. A read returns the details of all slots.
 */
final class SlotMachine implements StateMachine {
    static final int SLOT_COUNT = 32;

    private static final int SLOT_BYTES = Image.LINE_BYTES;
    private static final int LENGTH_OFFSET = 8;
    private static final int REFERENCE_COUNT_OFFSET = 12;

    /** Empty {@code details} clear the slot. */
    static byte[] encodeCommand(long[] keys, int slot, byte[] details) {
        ByteWriter writer = new ByteWriter();
        int offset = Envelope.begin(writer, keys.length);
        for (long key : keys) {
            Envelope.writeKey(writer, key, Envelope.ALL_PARTS);
        }
        Envelope.writeCommandFields(writer, offset, 0, 0, Long.MAX_VALUE);
        writer.writeInt(slot).writeSizedBytes(details);
        Envelope.end(writer, offset);
        return writer.finish();
    }

    static byte[] encodeRead(long key) {
        ByteWriter writer = new ByteWriter();
        int offset = Envelope.begin(writer, 1);
        Envelope.writeKey(writer, key, Envelope.ALL_PARTS);
        Envelope.end(writer, offset);
        return writer.finish();
    }

    @Override
    public void validate(byte[] array, int offset, boolean isCommand) {}

    @Override
    public boolean isAdministrative(byte[] array, int offset) {
        return false;
    }

    @Override
    public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        int bodyOffset = Envelope.getCommandBodyOffset(array, offset);
        int slot = Bytes.getInt(array, bodyOffset);
        int length = Bytes.getInt(array, bodyOffset + Integer.BYTES);
        long id = length == 0 ? 0 : context.storeDetails(bodyOffset + 2 * Integer.BYTES, length);
        int keyCount = Envelope.getKeyCount(array, offset);
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            Segment segment = context.getSegment(keyIndex);
            Image image = segment.getImage();
            if (segment.getRoot() == Image.NULL) {
                segment.setRoot(image.allocate(SLOT_COUNT * SLOT_BYTES));
            }
            int slotOffset = segment.getRoot() + slot * SLOT_BYTES;
            if (image.getLong(slotOffset) != 0) {
                int referenceCount = image.getInt(slotOffset + REFERENCE_COUNT_OFFSET);
                int share = image.getInt(slotOffset + LENGTH_OFFSET) / referenceCount;
                context.releaseDetails(image.getLong(slotOffset), share, referenceCount == 1);
            }
            image.putLong(slotOffset, id);
            image.putInt(slotOffset + LENGTH_OFFSET, length);
            image.putInt(slotOffset + REFERENCE_COUNT_OFFSET, keyCount);
        }
    }

    @Override
    public void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        if (context.getSegment(0).getRoot() != Image.NULL) {
            listDetails(context.getSegment(0), (id, length) -> context.readDetails(id, length, result));
        }
    }

    @Override
    public void listDetails(Segment segment, DetailsConsumer consumer) {
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            int slotOffset = segment.getRoot() + slot * SLOT_BYTES;
            long id = segment.getImage().getLong(slotOffset);
            if (id != 0) {
                consumer.accept(id, segment.getImage().getInt(slotOffset + LENGTH_OFFSET));
            }
        }
    }
}
