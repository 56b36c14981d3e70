package io.cinnabar.engine;

import io.cinnabar.engine.details.DetailsConsumer;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Hashes;
import java.util.function.LongConsumer;

/**
 * A state machine whose every write and result depends on all that the request may read, so any reordering of
 * conflicting requests shows. The body of a request is an i64 tag. A command with an odd tag stores its body as the
 * details of its first segment, and a read appends the details of its segments.
 */
class ChaoticMachine implements StateMachine {
    private static final long SCAN_TAG = 1;
    private static final int HASH_OFFSET = 0;
    private static final int DETAILS_ID_OFFSET = 8;
    private static final int ROOT_BYTES_OFFSET = 16;

    private final LongConsumer midCommandHook;

    ChaoticMachine() {
        this(tag -> {});
    }

    /** {@code midCommandHook} gets a command's tag after the writes to its first segment. */
    ChaoticMachine(LongConsumer midCommandHook) {
        this.midCommandHook = midCommandHook;
    }

    static byte[] encodeCommand(long tag, long... keys) {
        return encode(true, tag, keys);
    }

    static byte[] encodeRead(long... keys) {
        return encode(false, 0, keys);
    }

    static byte[] encodeScan(long firstKey) {
        return encode(false, SCAN_TAG, firstKey);
    }

    @Override
    public void validate(byte[] array, int offset, boolean isCommand) {}

    @Override
    public boolean isAdministrative(byte[] array, int offset) {
        return false;
    }

    @Override
    public boolean isScan(byte[] array, int offset) {
        return Bytes.getLong(array, Envelope.getReadBodyOffset(array, offset)) == SCAN_TAG;
    }

    @Override
    public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        int bodyOffset = Envelope.getCommandBodyOffset(array, offset);
        long tag = Bytes.getLong(array, bodyOffset);
        long hash = Hashes.hashId(hashSegments(array, offset, context), tag);
        mutateSegment(context.getSharedSegment(), hash);
        for (int keyIndex = 0; keyIndex < Envelope.getKeyCount(array, offset); keyIndex++) {
            mutateSegment(context.getSegment(keyIndex), Hashes.hashId(hash, keyIndex));
            if (keyIndex == 0) {
                midCommandHook.accept(tag);
            }
        }
        if ((tag & 1) != 0) {
            replaceDetails(context, context.storeDetails(bodyOffset, Long.BYTES));
        }
        result.writeLong(hash).writeBytes(new byte[(int) hash & 3]);
    }

    @Override
    public void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        result.writeLong(hashSegments(array, offset, context));
        for (int keyIndex = 0; keyIndex < Envelope.getKeyCount(array, offset); keyIndex++) {
            listDetails(context.getSegment(keyIndex), (id, length) -> context.readDetails(id, length, result));
        }
    }

    /** Leaves the segment unchanged, drops its details, or removes it. */
    @Override
    public void sweep(ExecutionContext context) {
        Segment segment = context.getSegment(0);
        int action = Math.floorMod(Hashes.hashId(getField(segment, HASH_OFFSET), context.getLogTime()), 3);
        if (action > 0) {
            replaceDetails(context, 0);
        }
        if (action == 2) {
            segment.getImage().free(segment.getRoot(), (int) getField(segment, ROOT_BYTES_OFFSET));
            segment.setRoot(Image.NULL);
        }
    }

    @Override
    public void listDetails(Segment segment, DetailsConsumer consumer) {
        if (getField(segment, DETAILS_ID_OFFSET) != 0) {
            consumer.accept(getField(segment, DETAILS_ID_OFFSET), Long.BYTES);
        }
    }

    private static byte[] encode(boolean isCommand, long tag, long... keys) {
        ByteWriter writer = new ByteWriter();
        int offset = Envelope.begin(writer, keys.length);
        for (long key : keys) {
            Envelope.writeKey(writer, key, Envelope.ALL_PARTS);
        }
        if (isCommand) {
            Envelope.writeCommandFields(writer, offset, 0, tag, 0);
        }
        writer.writeLong(tag);
        Envelope.end(writer, offset);
        return writer.toByteArray();
    }

    private static long hashSegments(byte[] array, int offset, ExecutionContext context) {
        long hash = Hashes.hashId(context.getLogTime(), getField(context.getSharedSegment(), HASH_OFFSET));
        for (int keyIndex = 0; keyIndex < Envelope.getKeyCount(array, offset); keyIndex++) {
            Segment segment = context.getSegment(keyIndex);
            hash = Hashes.hashId(hash + segment.getKey() + segment.getRoot(), getField(segment, HASH_OFFSET));
        }
        return hash;
    }

    /** Sometimes moves the root, so that the offsets depend on the order of all requests of the partition. */
    private static void mutateSegment(Segment segment, long hash) {
        Image image = segment.getImage();
        int oldRoot = segment.getRoot();
        if (oldRoot == Image.NULL || hash % 4 == 0) {
            int rootBytes = Image.LINE_BYTES * (1 + Math.floorMod(hash, 5));
            int root = image.allocate(rootBytes);
            image.putLong(root + DETAILS_ID_OFFSET, getField(segment, DETAILS_ID_OFFSET));
            image.putLong(root + ROOT_BYTES_OFFSET, rootBytes);
            if (oldRoot != Image.NULL) {
                image.free(oldRoot, (int) getField(segment, ROOT_BYTES_OFFSET));
            }
            segment.setRoot(root);
        }
        image.putLong(segment.getRoot() + HASH_OFFSET, hash);
    }

    private void replaceDetails(ExecutionContext context, long newId) {
        Segment segment = context.getSegment(0);
        listDetails(segment, (id, length) -> context.releaseDetails(id, length, true));
        segment.getImage().putLong(segment.getRoot() + DETAILS_ID_OFFSET, newId);
    }

    private static long getField(Segment segment, int offset) {
        return segment.getRoot() == Image.NULL ? 0 : segment.getImage().getLong(segment.getRoot() + offset);
    }
}
