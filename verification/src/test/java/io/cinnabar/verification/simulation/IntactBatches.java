package io.cinnabar.verification.simulation;

import static io.cinnabar.storage.file.FileSystem.BLOCK_BYTES;
import static io.cinnabar.storage.file.FileSystem.SECTOR_BYTES;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.checkpoint.Extent;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.log.Log;
import java.util.ArrayList;
import java.util.List;

/** Finds log entries by the documented format alone, without the readers under test. It ignores file headers. */
final class IntactBatches {
    private static final int PAYLOAD_BYTES = 496;
    private static final int BATCH_DISTANCE_OFFSET = 500;
    private static final int CHECKSUM_OFFSET = 508;
    private static final int BATCH_HEADER_BYTES = 16;

    private IntactBatches() {}

    static List<LogEntry> listEntries(FileSystem disk) {
        List<LogEntry> entries = new ArrayList<>();
        for (String name : Log.listFileNames(disk)) {
            byte[] file = disk.readFile(name);
            int fileNumber = Integer.parseInt(name.substring("log-".length()));
            for (int offset = BLOCK_BYTES; offset < file.length; offset += SECTOR_BYTES) {
                for (ByteReader batch = readBatch(file, fileNumber, offset); batch.getRemaining() > 0; ) {
                    entries.add(LogEntry.decode(batch));
                }
            }
        }
        return entries;
    }

    /** Returns no bytes unless an intact batch starts at {@code startOffset}. */
    private static ByteReader readBatch(byte[] file, int fileNumber, int startOffset) {
        ByteWriter batch = new ByteWriter();
        for (int offset = startOffset;
                offset + SECTOR_BYTES <= file.length
                        && Bytes.getInt(file, offset + PAYLOAD_BYTES) == fileNumber
                        && Bytes.getUnsignedShort(file, offset + BATCH_DISTANCE_OFFSET)
                                == (offset - startOffset) / SECTOR_BYTES
                        && Bytes.getInt(file, offset + CHECKSUM_OFFSET)
                                == (Extent.computeChecksum(file, offset, CHECKSUM_OFFSET) ^ (offset / SECTOR_BYTES));
                offset += SECTOR_BYTES) {
            int length =
                    Bytes.getInt(batch.writeBytes(file, offset, PAYLOAD_BYTES).getArray(), 0);
            if (batch.getLength() >= BATCH_HEADER_BYTES + length) {
                return new ByteReader(batch.getArray(), BATCH_HEADER_BYTES, length);
            }
        }
        return new ByteReader(new byte[0]);
    }
}
