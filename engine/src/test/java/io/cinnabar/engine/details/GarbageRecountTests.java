package io.cinnabar.engine.details;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import io.cinnabar.storage.checkpoint.DetailsRun;
import io.cinnabar.storage.checkpoint.Extent;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.MemoryFileSystem;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One run has four details, of which the state refers to three. */
final class GarbageRecountTests {
    private static final int DETAILS_BYTES = 100;
    private static final int POSITION = 4;

    private final CheckpointStore store =
            CheckpointStore.open(new MemoryFileSystem(1), StoreSettings.TINY, Runnable::run);
    private final FileDetailsStore details =
            new FileDetailsStore(store, Checkpoint.createEmpty(), Runnable::run, _ -> {});

    @BeforeEach
    void storeRun() {
        byte[] content = new byte[DETAILS_BYTES];
        for (long id = 1; id <= POSITION; id++) {
            details.append(id, content, 0, DETAILS_BYTES, Extent.computeChecksum(content, 0, DETAILS_BYTES));
        }
        try (CheckpointWriter writer =
                store.createWriter(Checkpoint.createEmpty(), new LogPoint(1, 1, 0, POSITION), 1)) {
            details.addTo(writer);
        }
    }

    @AfterEach
    void closeDetails() {
        details.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, DETAILS_BYTES, 250, POSITION * DETAILS_BYTES})
    void estimateIsCorrectedInBothDirections(int estimatedGarbageBytes) {
        details.release(1, estimatedGarbageBytes, false, POSITION);
        countReferences().finish();
        assertGarbageBytes(DETAILS_BYTES);
    }

    @Test
    void downwardCorrectionKeepsWhatWasReleasedDuringTheCount() {
        details.release(1, 250, false, POSITION);
        GarbageRecount recount = countReferences();
        details.release(3, DETAILS_BYTES, true, POSITION + 1);
        recount.finish();
        assertGarbageBytes(2 * DETAILS_BYTES);
    }

    /** Two partitions share the details with id 2. */
    private GarbageRecount countReferences() {
        GarbageRecount recount = new GarbageRecount(details, POSITION);
        for (List<Integer> ids : List.of(List.of(1, 2), List.of(2, 3))) {
            recount.addPartition(consumer -> ids.forEach(id -> consumer.accept(id, DETAILS_BYTES)));
        }
        return recount;
    }

    private void assertGarbageBytes(int expectedBytes) {
        assertThat(details.listRuns()).map(DetailsRun::getGarbageBytes).containsExactly(expectedBytes);
        assertThat(details.getLiveBytes()).isEqualTo(POSITION * DETAILS_BYTES - expectedBytes);
    }
}
