package io.cinnabar.migration;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.cinnabar.backup.BackupHeader;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.file.DamagedFileException;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * A backup of version 1 or 2. After the header, each segment follows as {@code i64 key, i32 head length, head} and the
 * details that the head names. The digest covers the heads, and each head its details. An address is a file offset.
 */
final class OldBackup implements OldState {
    private static final int HEADER_BYTES = 84;
    private static final int SEGMENT_PREFIX_BYTES = Long.BYTES + Integer.BYTES;
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private final Path file;
    private final FileChannel channel;
    private final long fileBytes;
    private final LogPoint point;
    private final long digest;
    private final int segmentCount;
    private long offset;

    OldBackup(Path file, BackupHeader header) throws IOException {
        this.file = file;
        point = header.point();
        digest = header.digest();
        segmentCount = header.segmentCount();
        channel = FileChannel.open(file);
        fileBytes = channel.size();
    }

    /** Checks every byte, and throws {@link DamagedFileException} at the first damage. Reports the bytes read. */
    void verify(LongConsumer progress) {
        long[] prefixBytes = {HEADER_BYTES};
        readSegments(_ -> {
            prefixBytes[0] += SEGMENT_PREFIX_BYTES;
            progress.accept(offset - prefixBytes[0]);
        });
    }

    /** Converts the backup into an empty store. {@link #verify} comes first: a damaged head is found only at the end. */
    void restore(CheckpointStore store) {
        try (InventoryConversion conversion = new InventoryConversion(this, CapacityGuard.MAX_TABLE_BYTES)) {
            conversion.storeCheckpoint(store, FormatVersion.CURRENT);
        }
    }

    @Override
    public LogPoint getPoint() {
        return point;
    }

    @Override
    public void readSegments(Consumer<OldSegment> consumer) {
        offset = HEADER_BYTES;
        long actualDigest = 0;
        try {
            for (int index = 0; index < segmentCount; index++) {
                ByteReader prefix = new ByteReader(readNext(SEGMENT_PREFIX_BYTES));
                long key = prefix.readLong();
                byte[] head = readNext(prefix.readInt());
                long hash = HASHER.hashBytesToLong(head);
                actualDigest += HASHER.hashLongLongToLong(key, hash == 0 ? 1 : hash);
                consumer.accept(new OldSegment(key, head, this::verifyNextDetails));
            }
        } catch (MalformedMessageException e) {
            throw createDamage(String.valueOf(e.getMessage()));
        }
        if (actualDigest != digest || offset != fileBytes) {
            throw createDamage("expected digest=%016x and no more bytes, but digest=%016x and size=%d"
                    .formatted(digest, actualDigest, fileBytes));
        }
    }

    @Override
    public long getEndAddress() {
        return fileBytes;
    }

    @Override
    public void readDetails(long address, byte[] target, int length) {
        try {
            for (ByteBuffer buffer = ByteBuffer.wrap(target, 0, length); buffer.hasRemaining(); ) {
                if (channel.read(buffer, address + buffer.position()) < 0) {
                    throw new EOFException("file=%s ends before offset=%d".formatted(file, address + length));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Details are records of an i32 length and bytes. Their hash is the sum of one hash per record and offset. */
    private long verifyNextDetails(int length, long expectedHash) {
        ByteReader records = new ByteReader(readNext(length));
        long hash = 0;
        while (records.getRemaining() > 0) {
            int recordOffset = records.getOffset();
            int recordLength = records.readInt();
            long contentHash = HASHER.hashBytesToLong(records.getArray(), records.skip(recordLength), recordLength);
            hash += HASHER.hashLongLongToLong(recordOffset, contentHash);
        }
        if (hash != expectedHash) {
            throw createDamage("details of length=%d have hash=%x, expected %x".formatted(length, hash, expectedHash));
        }
        return offset - length;
    }

    private byte[] readNext(int length) {
        if (length < 0 || length > fileBytes - offset) {
            throw createDamage(
                    "expected length=%d more bytes, but the file ends at size=%d".formatted(length, fileBytes));
        }
        byte[] bytes = new byte[length];
        readDetails(offset, bytes, length);
        offset += length;
        return bytes;
    }

    private DamagedFileException createDamage(String reason) {
        return new DamagedFileException(file.toString(), offset, reason);
    }
}
