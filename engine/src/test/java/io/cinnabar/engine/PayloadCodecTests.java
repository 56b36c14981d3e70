package io.cinnabar.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PayloadCodecTests {
    private final SplittableRandom random = new SplittableRandom(1);
    private final PayloadCodec codec = new PayloadCodec();

    @Test
    void randomBatchesSurviveTheRoundTrip() {
        int packedCount = 0;
        for (int round = 0; round < 2000; round++) {
            byte[] batch = createRandomBatch(random.nextInt(12));

            byte[] payload = codec.pack(batch);

            PayloadCodec.validate(payload);
            assertThat(payload.length).isLessThanOrEqualTo(batch.length);
            assertThat(payload).startsWith(Arrays.copyOf(batch, CommandBatch.HEADER_BYTES));
            assertThat(unpack(payload)).isEqualTo(batch);
            packedCount += payload.length < batch.length ? 1 : 0;
        }
        assertThat(packedCount).isBetween(1000, 1999);
    }

    @Test
    void furtherCommandOfOneClientHasElevenBytesOfHeader() {
        ByteWriter envelopes = new ByteWriter();
        writeCommand(envelopes, 1, 0x60, 7, 100, 5000, 20);
        int firstLength = codec.pack(createBatch(envelopes, 1)).length;
        writeCommand(envelopes, 1, 0x60, 7, 101, 5000, 20);

        assertThat(codec.pack(createBatch(envelopes, 2))).hasSize(firstLength + 11 + 20);
    }

    @Test
    void forEachCommandReadsBothForms() {
        byte[] batch = createRandomBatch(10);
        byte[] packed = codec.pack(batch);
        assertThat(packed.length).isLessThan(batch.length);

        for (byte[] payload : new byte[][] {batch, packed}) {
            ByteWriter envelopes = new ByteWriter();
            CommandBatch.forEachCommand(
                    payload, (array, offset) -> envelopes.writeBytes(array, offset, Envelope.getLength(array, offset)));
            assertThat(createBatch(envelopes, 10)).isEqualTo(batch);
        }
    }

    @Test
    void otherEntriesAreNotUnpacked() {
        LogEntry entry = new LogEntry(1, 1, 1, EntryType.SNAPSHOT, codec.pack(createRandomBatch(10)));

        assertThat(PayloadCodec.unpack(entry)).isSameAs(entry);
    }

    @Test
    void wrongLengthsAreMalformed() {
        byte[] batch = createRandomBatch(10);
        byte[] payload = codec.pack(batch);

        for (int length = 0; length <= payload.length + 1; length++) {
            if (length != payload.length) {
                assertMalformed(Arrays.copyOf(payload, length));
            }
        }
        for (int field : new int[] {-1, -batch.length + 1, -batch.length - 1, Integer.MIN_VALUE}) {
            Bytes.putInt(payload, CommandBatch.HEADER_BYTES, field);
            assertMalformed(payload);
        }
    }

    @Test
    void damagedPayloadIsMalformedOrUnpacksToAValidBatch() {
        int malformedCount = 0;
        for (int round = 0; round < 20_000; round++) {
            byte[] payload = codec.pack(createRandomBatch(3));
            payload[random.nextInt(payload.length)] = (byte) random.nextInt();
            try {
                PayloadCodec.validate(payload);
            } catch (MalformedMessageException expected) {
                malformedCount++;
                continue;
            }
            CommandBatch.validate(unpack(payload));
        }
        assertThat(malformedCount).isBetween(1, 19_999);
    }

    private static void assertMalformed(byte[] payload) {
        assertThatThrownBy(() -> PayloadCodec.validate(payload)).isInstanceOf(MalformedMessageException.class);
    }

    private static byte[] unpack(byte[] payload) {
        return PayloadCodec.unpack(new LogEntry(1, 1, 1, EntryType.COMMANDS, payload))
                .payload();
    }

    private byte[] createRandomBatch(int count) {
        ByteWriter envelopes = new ByteWriter();
        long idHigh = 0;
        long idLow = Long.MAX_VALUE - 2;
        long deadline = 0;
        for (int index = 0; index < count; index++) {
            idHigh = random.nextInt(4) == 0 ? random.nextLong() : idHigh;
            idLow = random.nextInt(4) == 0 ? random.nextLong() : idLow + 1;
            deadline =
                    random.nextBoolean() ? deadline : random.nextBoolean() ? Envelope.LOOKUP_ONLY : random.nextLong();
            int keyCount = random.nextInt(20) == 0 ? Envelope.MAX_KEY_COUNT : random.nextInt(1, 4);
            long partMask = random.nextLong() >>> random.nextInt(Long.SIZE) | 1;
            writeCommand(envelopes, keyCount, partMask, idHigh, idLow, deadline, random.nextInt(200));
        }
        return createBatch(envelopes, count);
    }

    private void writeCommand(
            ByteWriter writer, int keyCount, long partMask, long idHigh, long idLow, long deadline, int bodyLength) {
        int offset = Envelope.begin(writer, keyCount);
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            Envelope.writeKey(writer, random.nextLong(), partMask);
        }
        Envelope.writeCommandFields(writer, offset, idHigh, idLow, deadline);
        byte[] body = new byte[bodyLength];
        random.nextBytes(body);
        Envelope.end(writer.writeBytes(body), offset);
    }

    private static byte[] createBatch(ByteWriter envelopes, int count) {
        CommandBatch.Builder builder = new CommandBatch.Builder();
        builder.add(envelopes.getArray(), 0, envelopes.getLength(), count);
        return builder.build(3, 4);
    }
}
