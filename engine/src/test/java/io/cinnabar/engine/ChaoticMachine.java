package io.cinnabar.engine;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import org.agrona.collections.IntArrayList;

/**
 * A state machine whose every write and result depends on all that the request may read, so any reordering of
 * conflicting requests shows. The body of a request is an i64 tag.
 */
class ChaoticMachine extends StubStateMachine {
    static final int PART_COUNT = 10;
    static final int DETAILS_PART = 5;
    static final long DETAILS_PART_MASK = 0b11L << DETAILS_PART;

    private final PartBuffer view = new PartBuffer();
    private final ByteWriter records = new ByteWriter();
    private final LongConsumer midCommandHook;

    ChaoticMachine() {
        this(tag -> {});
    }

    /** {@code midCommandHook} gets a command's tag after the writes to its first segment. */
    ChaoticMachine(LongConsumer midCommandHook) {
        super(PART_COUNT, DETAILS_PART_MASK);
        this.midCommandHook = midCommandHook;
    }

    /** Encodes a command. {@code keysAndMasks} alternate, and the tag also selects the result part. */
    static byte[] encodeCommand(long tag, long... keysAndMasks) {
        return encode(true, tag, keysAndMasks);
    }

    static byte[] encodeRead(long... keysAndMasks) {
        return encode(false, 0, keysAndMasks);
    }

    @Override
    public void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        long tag = Bytes.getLong(array, Envelope.getCommandBodyOffset(array, offset));
        long hash = hashSegments(array, offset, context, false) + tag;
        SplittableRandom random = new SplittableRandom(hash);
        for (int keyIndex = 0; keyIndex < Envelope.getKeyCount(array, offset); keyIndex++) {
            long mask = Envelope.getPartMask(array, offset, keyIndex);
            for (int part = mask == Envelope.ALL_PARTS ? 0 : 1; part < PART_COUNT; part++) {
                if ((mask >>> part & 1) != 0) {
                    mutatePart(context.getSegment(keyIndex), part, random);
                }
            }
            if (keyIndex == 0) {
                midCommandHook.accept(tag);
            }
        }
        result.writeLong(hash).writeBytes(new byte[random.nextInt(4)]);
    }

    @Override
    public void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        result.writeLong(hashSegments(array, offset, context, true));
    }

    /** Leaves the segment unchanged, changes its details, or empties it. */
    @Override
    public void sweep(ExecutionContext context) {
        SegmentAccess segment = context.getSegment(0);
        SplittableRandom random = new SplittableRandom(hashParts(segment, -1L, false) + context.getLogTime());
        int action = random.nextInt(3);
        if (action == 1) {
            mutateDetails(segment, DETAILS_PART, random);
        }
        for (int part = 0; part < PART_COUNT && action == 2; part++) {
            segment.resizePart(part, 0, view);
            if (hasDetails(part)) {
                segment.compactDetails(part, new int[0], new int[0], 0);
            }
        }
    }

    private static byte[] encode(boolean isCommand, long tag, long[] keysAndMasks) {
        ByteWriter writer = new ByteWriter();
        int offset = Envelope.begin(writer, keysAndMasks.length / 2);
        for (int index = 0; index < keysAndMasks.length; index += 2) {
            Envelope.writeKey(writer, keysAndMasks[index], keysAndMasks[index + 1]);
        }
        if (isCommand) {
            Envelope.writeCommandFields(writer, offset, 0, tag, 0);
        }
        writer.writeLong(tag);
        Envelope.end(writer, offset);
        return writer.toByteArray();
    }

    private static boolean hasDetails(int part) {
        return (DETAILS_PART_MASK >>> part & 1) != 0;
    }

    private long hashSegments(byte[] array, int offset, ExecutionContext context, boolean includesRecords) {
        long hash = context.getLogTime();
        for (int keyIndex = 0; keyIndex < Envelope.getKeyCount(array, offset); keyIndex++) {
            long mask = Envelope.getPartMask(array, offset, keyIndex) | 1L << Envelope.HEADER_PART;
            hash = 31 * hash + hashParts(context.getSegment(keyIndex), mask, includesRecords);
        }
        return hash;
    }

    private long hashParts(SegmentAccess segment, long mask, boolean includesRecords) {
        long hash = segment.getKey();
        for (int part = 0; part < PART_COUNT; part++) {
            if ((mask >>> part & 1) == 0) {
                continue;
            }
            segment.wrapForRead(part, view);
            for (int index = 0; index < view.getLength(); index++) {
                hash = 31 * hash + view.getByte(index);
            }
            hash = 31 * (31 * hash + view.getLength()) + segment.getDetailsLength(part);
            if (includesRecords) {
                readRecords(segment, part);
                hash += Arrays.hashCode(records.toByteArray());
            }
        }
        return hash;
    }

    private void mutatePart(SegmentAccess segment, int part, SplittableRandom random) {
        if (segment.getPartLength(part) == 0 || random.nextInt(3) == 0) {
            segment.resizePart(part, Long.BYTES + random.nextInt(random.nextInt(8) == 0 ? 400 : 24), view);
        } else {
            segment.wrapForWrite(part, view);
        }
        view.putLong(random.nextInt(view.getLength() - Long.BYTES + 1), random.nextLong());
        if (hasDetails(part)) {
            mutateDetails(segment, part, random);
        }
    }

    private void mutateDetails(SegmentAccess segment, int part, SplittableRandom random) {
        if (random.nextInt(12) == 0) {
            int[] keptOffsets = Arrays.stream(readRecords(segment, part))
                    .filter(offset -> random.nextBoolean())
                    .toArray();
            int[] lengths = Arrays.stream(keptOffsets)
                    .map(offset -> Bytes.getInt(records.getArray(), offset))
                    .toArray();
            segment.compactDetails(part, keptOffsets, lengths, keptOffsets.length);
        } else {
            byte[] content = new byte[random.nextInt(40)];
            random.nextBytes(content);
            segment.appendDetails(part, content, 0, content.length);
        }
    }

    /** Reads all the part's details into {@link #records}, and returns the offset of each record. */
    private int[] readRecords(SegmentAccess segment, int part) {
        IntArrayList offsets = new IntArrayList();
        records.truncate(0);
        while (records.getLength() < segment.getDetailsLength(part)) {
            offsets.addInt(records.getLength());
            segment.readDetails(part, records.getLength(), records);
        }
        return offsets.toIntArray();
    }
}
