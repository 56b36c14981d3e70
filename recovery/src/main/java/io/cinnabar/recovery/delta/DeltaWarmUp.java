package io.cinnabar.recovery.delta;

import io.cinnabar.engine.table.TableLayout;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import java.util.SplittableRandom;

/**
 * Gets the loops over chunks compiled while a starting replica's compiler is still idle. Later they would wait for
 * seconds in its queue, while several threads contend for their profile counters. See journal/rejoin-delta.md.
 */
public final class DeltaWarmUp {
    private static final int ROUND_COUNT = 2500;
    private static final int PART_COUNT = 4;
    private static final int MAX_PART_BYTES = 600;

    private DeltaWarmUp() {}

    /** Returns a meaningless value. The samples vary, so that the compiler sees every branch. */
    public static int applySamples() {
        SplittableRandom random = new SplittableRandom(1);
        BaseHead[] bases = new BaseHead[16];
        byte[][] deltas = new byte[bases.length][];
        for (int sample = 0; sample < bases.length; sample++) {
            byte[] head = createHead(random);
            bases[sample] = new BaseHead(head.clone());
            head[head.length - 1 - random.nextInt(head.length / 2)]++;
            ByteWriter delta = new ByteWriter();
            DeltaEncoder.encode(head, head.length, bases[sample].getSignature(), delta);
            deltas[sample] = delta.finish();
        }
        int length = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            ByteWriter target = new ByteWriter();
            int sample = round % bases.length;
            new BaseHead(bases[sample].getBytes()).applyDelta(new ByteReader(deltas[sample]), target);
            length += target.getLength();
        }
        return length;
    }

    /** Any word of a part may be taken for a record's length, and half of the parts look like tables. */
    private static byte[] createHead(SplittableRandom random) {
        ByteWriter parts = new ByteWriter();
        ByteWriter head =
                new ByteWriter().writeByte(1).writeLong((1 << PART_COUNT) - 1).writeLong(0);
        for (int part = 0; part < PART_COUNT; part++) {
            int partOffset = parts.getLength();
            for (int count = random.nextInt(TableLayout.MIN_RECORD_BYTES, MAX_PART_BYTES / 2); count > 0; count--) {
                parts.writeShort(2 * random.nextInt(TableLayout.MIN_RECORD_BYTES / 2 - 1, 32));
            }
            Bytes.putInt(parts.getArray(), partOffset, -(part % 2));
            head.writeInt(parts.getLength() - partOffset);
        }
        return head.writeBytes(parts.finish()).finish();
    }
}
