package io.cinnabar.recovery;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.details.DetailsConsumer;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;
import java.util.Random;

/**
 * Folds each command into its segments, so that any missed command shows, and keeps the details of each segment's latest
 * commands. A read returns those details. A root has the folded value, its own size, and then ids and lengths.
 */
final class AppendingStateMachine implements StateMachine {
    private static final int SIZE_OFFSET = 8;
    private static final int SLOTS_OFFSET = 16;
    private static final int SLOT_BYTES = 16;
    private static final int SLOT_COUNT = 7;
    private static final int MIN_ROOT_BYTES = SLOTS_OFFSET + SLOT_COUNT * SLOT_BYTES;

    static byte[] encodeCommand(long[] keys, int value, int rootBytes, int detailsLength) {
        ByteWriter writer = new ByteWriter();
        int offset = Envelope.begin(writer, keys.length);
        for (long key : keys) {
            Envelope.writeKey(writer, key, Envelope.ALL_PARTS);
        }
        Envelope.writeCommandFields(writer, offset, 0, value, 0);
        byte[] details = new byte[detailsLength];
        new Random(value).nextBytes(details);
        writer.writeInt(value).writeInt(rootBytes).writeBytes(details);
        Envelope.end(writer, offset);
        return writer.toByteArray();
    }

    static byte[] encodeRead(long key) {
        ByteWriter writer = new ByteWriter();
        int offset = Envelope.begin(writer, 1);
        Envelope.writeKey(writer, key, Envelope.ALL_PARTS);
        Envelope.end(writer, offset);
        return writer.toByteArray();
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
        int value = Bytes.getInt(array, bodyOffset);
        int detailsOffset = bodyOffset + 2 * Integer.BYTES;
        int detailsLength = offset + Envelope.getLength(array, offset) - detailsOffset;
        long detailsId = context.storeDetails(detailsOffset, detailsLength);
        long state = value;
        for (int keyIndex = 0; keyIndex < Envelope.getKeyCount(array, offset); keyIndex++) {
            Segment segment = context.getSegment(keyIndex);
            Image image = segment.getImage();
            int root = growRoot(segment, Math.max(MIN_ROOT_BYTES, Bytes.getInt(array, bodyOffset + Integer.BYTES)));
            state = 31 * image.getLong(root) + state;
            image.putLong(root, state);
            int slot = root + SLOTS_OFFSET + value % SLOT_COUNT * SLOT_BYTES;
            if (image.getLong(slot) != 0) {
                context.releaseDetails(image.getLong(slot), image.getInt(slot + Long.BYTES), false);
            }
            image.putLong(slot, detailsId);
            image.putInt(slot + Long.BYTES, detailsLength);
        }
    }

    @Override
    public void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        result.writeBoolean(true);
        if (context.getSegment(0).getRoot() != Image.NULL) {
            listDetails(context.getSegment(0), (id, length) -> context.readDetails(id, length, result));
        }
    }

    @Override
    public void listDetails(Segment segment, DetailsConsumer consumer) {
        for (int slot = segment.getRoot() + SLOTS_OFFSET;
                slot < segment.getRoot() + MIN_ROOT_BYTES;
                slot += SLOT_BYTES) {
            if (segment.getImage().getLong(slot) != 0) {
                consumer.accept(
                        segment.getImage().getLong(slot), segment.getImage().getInt(slot + Long.BYTES));
            }
        }
    }

    private static int growRoot(Segment segment, int byteCount) {
        Image image = segment.getImage();
        int oldRoot = segment.getRoot();
        int oldBytes = oldRoot == Image.NULL ? 0 : image.getInt(oldRoot + SIZE_OFFSET);
        if (byteCount <= oldBytes) {
            return oldRoot;
        }
        int root = image.allocate(byteCount);
        if (oldRoot != Image.NULL) {
            image.moveBytes(oldRoot, root, oldBytes);
            image.free(oldRoot, oldBytes);
        }
        image.putInt(root + SIZE_OFFSET, byteCount);
        segment.setRoot(root);
        return root;
    }
}
