package io.cinnabar.recovery.delta;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DeltaTests {
    private static final int TABLE_HEADER_BYTES = 36;

    private final Random random = new Random(1);

    @Test
    void deltaOfATableHoldsLittleMoreThanItsNewRecords() {
        List<byte[]> records = createRecords(500);
        byte[] opaquePart = createBytes(2000);
        BaseHead base = new BaseHead(createHead(Map.of(0, opaquePart, 5, createTable(records))));
        for (int count = 0; count < 50; count++) {
            records.remove(random.nextInt(records.size()));
        }
        List<byte[]> newRecords = createRecords(50);
        records.addAll(newRecords);
        byte[] head = createHead(Map.of(0, opaquePart, 5, createTable(records)));

        byte[] delta = encodeDelta(head, base);

        assertThat(applyDelta(delta, base)).isEqualTo(head);
        assertThat(delta.length).isLessThan(createTable(newRecords).length + 250);
        assertThat(base.getSignature().length).isLessThan(base.getBytes().length / 10);
    }

    @Test
    void anyChangeOfPartsIsReproduced() {
        for (int attempt = 0; attempt < 500; attempt++) {
            SortedMap<Integer, byte[]> parts = new TreeMap<>(Map.of(0, createBytes(1)));
            changeParts(parts, 10);
            BaseHead base = new BaseHead(createHead(parts));
            changeParts(parts, random.nextInt(6));
            byte[] head = createHead(parts);
            assertThat(applyDelta(encodeDelta(head, base), base)).isEqualTo(head);
        }
    }

    @Test
    void damagedDeltaOrSignatureIsRejectedOrHarmless() {
        List<byte[]> records = createRecords(20);
        BaseHead base = new BaseHead(createHead(Map.of(1, createTable(records), 2, createBytes(300))));
        records.remove(7);
        byte[] head = createHead(Map.of(1, createTable(records), 2, createBytes(10)));
        int rejectedCount = 0;
        for (int attempt = 0; attempt < 2000; attempt++) {
            byte[] signature = base.getSignature().clone();
            signature[random.nextInt(signature.length)] = (byte) random.nextInt();
            try {
                ByteWriter delta = new ByteWriter();
                DeltaEncoder.encode(head, head.length, signature, delta);
                delta.getArray()[random.nextInt(delta.getLength())] = (byte) random.nextInt();
                assertThat(applyDelta(delta.finish(), base).length).isLessThan(head.length + base.getBytes().length);
            } catch (MalformedMessageException expected) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isPositive();
    }

    private void changeParts(SortedMap<Integer, byte[]> parts, int changeCount) {
        for (int count = 0; count < changeCount; count++) {
            int part = 1 + random.nextInt(8) * 8;
            switch (random.nextInt(4)) {
                case 0 -> parts.remove(part);
                case 1 -> parts.put(part, createBytes(1 + random.nextInt(400)));
                case 2 -> parts.put(part, createTable(createRecords(random.nextInt(40))));
                default ->
                    parts.computeIfPresent(part, (_, bytes) -> {
                        bytes[random.nextInt(bytes.length)]++;
                        return bytes;
                    });
            }
        }
    }

    private static byte[] encodeDelta(byte[] head, BaseHead base) {
        ByteWriter delta = new ByteWriter();
        DeltaEncoder.encode(head, head.length, base.getSignature(), delta);
        return delta.finish();
    }

    private static byte[] applyDelta(byte[] delta, BaseHead base) {
        ByteWriter head = new ByteWriter();
        base.applyDelta(new ByteReader(delta), head);
        return head.finish();
    }

    private static byte[] createHead(Map<Integer, byte[]> parts) {
        SortedMap<Integer, byte[]> sortedParts = new TreeMap<>(parts);
        long partMask = parts.keySet().stream().mapToLong(part -> 1L << part).sum();
        ByteWriter head = new ByteWriter().writeByte(1).writeLong(partMask).writeLong(0);
        sortedParts.values().forEach(bytes -> head.writeInt(bytes.length));
        sortedParts.values().forEach(head::writeBytes);
        return head.finish();
    }

    private byte[] createTable(List<byte[]> records) {
        ByteWriter table = new ByteWriter().writeInt(-1).writeBytes(createBytes(TABLE_HEADER_BYTES - Integer.BYTES));
        records.forEach(table::writeBytes);
        return table.finish();
    }

    private List<byte[]> createRecords(int count) {
        List<byte[]> records = new ArrayList<>();
        while (records.size() < count) {
            int length = 36 + random.nextInt(16);
            records.add(new ByteWriter()
                    .writeShort(length)
                    .writeBytes(createBytes(length - Short.BYTES))
                    .finish());
        }
        return records;
    }

    private byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
