package io.cinnabar.engine.details;

import io.cinnabar.storage.checkpoint.DetailsRun;
import java.util.Arrays;
import java.util.List;

/** The id ranges of some runs, for many lookups. */
public final class RunRanges {
    private final long[] firstIds;
    private final long[] lastIds;

    /** {@code runs} must be in ascending order. */
    public RunRanges(List<DetailsRun> runs) {
        firstIds = runs.stream().mapToLong(DetailsRun::getFirstId).toArray();
        lastIds = runs.stream().mapToLong(DetailsRun::getLastId).toArray();
    }

    /** Returns the index of the run whose range has {@code id}, or -1. */
    public int findRunIndex(long id) {
        int found = Arrays.binarySearch(firstIds, id);
        int index = found >= 0 ? found : -found - 2;
        return index >= 0 && id <= lastIds[index] ? index : -1;
    }
}
