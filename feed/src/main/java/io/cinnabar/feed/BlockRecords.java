package io.cinnabar.feed;

import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.events.EventBlock;
import io.cinnabar.protocol.events.EventBlockReader;
import io.cinnabar.storage.file.FileHandle;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The records of a file of events, which has nothing else.
 *
 * <pre>
 * i32 length of the body, i32 its CRC-32C
 * body  u8 format, i32 count and the i64 keys of the block's attachments, the {@link EventBlock}
 * </pre>
 */
final class BlockRecords {
    /** {@code endOffset} is that of the next record. */
    record StoredBlock(EventBlock block, long[] attachmentKeys, long endOffset) {}

    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int FORMAT = 1;

    /** Far above any block, so that a damaged length allocates little. */
    private static final int MAX_BODY_BYTES = PeerTransport.MAX_MESSAGE_BYTES;

    private BlockRecords() {}

    /** Writes a record at {@code offset}, without syncing. */
    static StoredBlock writeRecord(FileHandle file, long offset, EventBlock block) {
        LongStream.Builder found = LongStream.builder();
        for (EventBlockReader reader = block.openReader(); reader.advance(); ) {
            if (reader.getKey() != EventBlock.NO_KEY) {
                found.add(reader.getKey());
            }
        }
        long[] keys = found.build().toArray();
        ByteWriter record =
                new ByteWriter(HEADER_BYTES + 1 + Integer.BYTES + keys.length * Long.BYTES + block.getEncodedLength());
        record.reserve(HEADER_BYTES);
        record.writeByte(FORMAT).writeInt(keys.length);
        Arrays.stream(keys).forEach(record::writeLong);
        byte[] bytes = block.write(record).finish();
        Bytes.putInt(bytes, 0, bytes.length - HEADER_BYTES);
        Bytes.putInt(bytes, Integer.BYTES, computeChecksum(bytes, HEADER_BYTES));
        file.write(offset, bytes, 0, bytes.length);
        return new StoredBlock(block, keys, offset + bytes.length);
    }

    /** Returns the record at {@code offset}, or null if there is no intact one. */
    static @Nullable StoredBlock readRecord(FileHandle file, long offset) {
        byte[] header = readBytes(file, offset, HEADER_BYTES);
        int length = header == null ? 0 : Bytes.getInt(header, 0);
        if (header == null || length < 1 || length > MAX_BODY_BYTES) {
            return null;
        }
        byte[] body = readBytes(file, offset + HEADER_BYTES, length);
        if (body == null || computeChecksum(body, 0) != Bytes.getInt(header, Integer.BYTES) || body[0] != FORMAT) {
            return null;
        }
        ByteReader reader = new ByteReader(body, 1, length - 1);
        long[] keys = new long[reader.readCount(Long.BYTES)];
        Arrays.setAll(keys, _ -> reader.readLong());
        return new StoredBlock(EventBlock.read(reader), keys, offset + HEADER_BYTES + length);
    }

    private static byte @Nullable [] readBytes(FileHandle file, long offset, int length) {
        byte[] bytes = new byte[length];
        return file.readCached(offset, ByteBuffer.wrap(bytes)) == length ? bytes : null;
    }

    private static int computeChecksum(byte[] bytes, int offset) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, bytes.length - offset);
        return (int) checksum.getValue();
    }
}
