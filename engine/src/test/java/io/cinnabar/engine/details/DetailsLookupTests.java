package io.cinnabar.engine.details;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.DetailsRecords;
import io.cinnabar.storage.checkpoint.Extent;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.MemoryFileSystem;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DetailsLookupTests {
    private static final long[] STORED_IDS = {2, 4, 6, 8};
    private static final int DETAILS_BYTES = 8;

    @Test
    void noFlippedBitMakesStoredDetailsCountAsReleased() {
        int recordBits = Byte.SIZE * STORED_IDS.length * (DetailsRecords.HEADER_BYTES + DETAILS_BYTES);
        assertThat(listReleasedIds(-1)).containsExactly(1, 3, 5, 7);
        for (int bitIndex = 0; bitIndex < recordBits; bitIndex++) {
            assertThat(listReleasedIds(bitIndex)).as("bitIndex=%d", bitIndex).doesNotContain(STORED_IDS);
        }
    }

    /** A negative {@code flippedBitIndex} leaves the file intact. */
    private static long[] listReleasedIds(int flippedBitIndex) {
        MemoryFileSystem disk = new MemoryFileSystem(1);
        try (CheckpointStore store = CheckpointStore.open(disk, StoreSettings.TINY, Runnable::run);
                Checkpoint empty = store.acquire();
                FileDetailsStore details = new FileDetailsStore(store, empty, Runnable::run, _ -> {})) {
            ByteWriter records = new ByteWriter();
            byte[] content = new byte[DETAILS_BYTES];
            for (long id : STORED_IDS) {
                DetailsRecords.writeHeader(
                        records, id, content.length, Extent.computeChecksum(content, 0, content.length));
                records.writeBytes(content);
            }
            details.startReceiving(8, _ -> {});
            details.addRecords(records.getArray(), 0, records.getLength());
            details.finishReceiving();
            if (flippedBitIndex >= 0) {
                disk.flipBit(disk.listFiles().getFirst(), flippedBitIndex);
            }
            return DetailsLookup.readIntactRecords(
                    details, LongStream.rangeClosed(1, 9).toArray(), 1 << 20, new ByteWriter());
        }
    }
}
