package io.cinnabar.engine.details;

import io.cinnabar.storage.checkpoint.DataFile;
import io.cinnabar.storage.checkpoint.DetailsRun;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.FileSystem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.agrona.BitUtil;

/**
 * Chooses the details files that a collection replaces. The more garbage may stay, the fewer bytes are copied, so it
 * takes all that the settings and the disk allow. See journal/disk-bound.md.
 */
final class VictimSelector {

    /** A collection scans all images, so it frees this fraction of the limit at once. */
    private static final int HYSTERESIS_DIVISOR = 8;

    /** However low the load is, this fraction of the state may be garbage. */
    private static final int IDLE_GARBAGE_DIVISOR = 8;

    /** A scan costs about as much as copying this fraction of the state. */
    private static final int SCAN_COST_DIVISOR = 16;

    /** A collection copies this fraction of the records, which bounds its marks, and a purge that of the bytes. */
    private static final int STATE_DIVISOR = 8;

    /** A collection may always copy this many records, whose marks take 64 MiB. */
    private static final int MIN_RECORD_LIMIT = 8 << 20;

    /** An adopted log file that would cost more than this to empty stays, and the log creates another. */
    private static final int MAX_RETURN_AMPLIFICATION = 2;

    private final StoreSettings settings;
    private final List<FileUsage> usages;
    private final long lastId;
    private long stateBytes;

    private long liveRecordCount;

    /** The sums over the runs of one file. Headers and padding count as live in proportion to the details. */
    private static final class FileUsage {
        private final DataFile file;
        private long liveBytes;
        private long liveRecordCount;
        private long recordCount;
        private double idSum;

        FileUsage(DataFile file) {
            this.file = file;
        }

        /** Includes the runs that have been replaced. */
        long getGarbageBytes() {
            return Math.max(0, file.getLength() + getLogBytes() - liveBytes);
        }

        long getLogBytes() {
            DataFile logFile = file.getLogFile();
            return logFile == null ? 0 : logFile.getLength();
        }
    }

    /** @param garbageFunction returns the part of a run's {@link DetailsRun#getDetailsBytes} that can be dropped */
    VictimSelector(
            List<DetailsRun> runs, ToIntFunction<DetailsRun> garbageFunction, long imageBytes, StoreSettings settings) {
        this.settings = settings;
        Map<DataFile, FileUsage> usagesByFile = new LinkedHashMap<>();
        for (DetailsRun run : runs) {
            FileUsage usage = usagesByFile.computeIfAbsent(run.getFile(), FileUsage::new);
            double liveShare = 1 - (double) garbageFunction.applyAsInt(run) / run.getDetailsBytes();
            usage.liveBytes += Math.round(liveShare * BitUtil.align(run.getContentBytes(), FileSystem.BLOCK_BYTES));
            usage.liveRecordCount += Math.round(liveShare * run.getRecordCount());
            usage.recordCount += run.getRecordCount();
            usage.idSum += (run.getFirstId() + run.getLastId()) / 2.0 * run.getRecordCount();
        }
        usages = new ArrayList<>(usagesByFile.values());
        lastId = runs.isEmpty() ? 0 : runs.getLast().getLastId();
        stateBytes = imageBytes;
        for (FileUsage usage : usages) {
            stateBytes += usage.liveBytes;
            liveRecordCount += usage.liveRecordCount;
        }
    }

    /** Returns the adopted log files that are due, the cheapest files if there is too much garbage, and then some expired files if {@code mayPurge}. */
    SequencedSet<DataFile> selectFiles(GarbageBudget budget, Set<DataFile> busyFiles, boolean mayPurge) {
        // A running collection is about to free the garbage in busyFiles.
        long pendingBytes = usages.stream()
                .filter(usage -> busyFiles.contains(usage.file))
                .mapToLong(FileUsage::getGarbageBytes)
                .sum();
        usages.removeIf(usage -> busyFiles.contains(usage.file));
        SequencedSet<DataFile> files = new LinkedHashSet<>();
        List<FileUsage> otherUsages = selectLogFiles(budget.keptLogBytes(), files);
        files.addAll(selectSparseFiles(otherUsages, budget, pendingBytes));
        long remainingBytes = Math.max(stateBytes / STATE_DIVISOR, settings.fileBytes());
        long remainingCount = getRecordLimit();
        for (FileUsage usage : usages) {
            boolean isDue = mayPurge && usage.file.isExpired() && !usage.file.isDamaged();
            if (isDue && remainingBytes > 0 && remainingCount > 0 && files.add(usage.file)) {
                remainingBytes -= usage.liveBytes;
                remainingCount -= usage.liveRecordCount;
            }
        }
        return files;
    }

    /** Adds the files that the log is about to recycle to {@code target}, and returns those that it does not need. */
    private List<FileUsage> selectLogFiles(long keptLogBytes, SequencedSet<DataFile> target) {
        List<FileUsage> otherUsages = new ArrayList<>();
        long newerBytes = usages.stream().mapToLong(FileUsage::getLogBytes).sum();
        long remainingCount = getRecordLimit();
        for (FileUsage usage : usages) {
            newerBytes -= usage.getLogBytes();
            if (usage.getLogBytes() == 0 || keptLogBytes == 0) {
                otherUsages.add(usage);
            } else if (newerBytes >= keptLogBytes) {
                if (usage.liveBytes <= MAX_RETURN_AMPLIFICATION * usage.getGarbageBytes()
                        && !usage.file.isDamaged()
                        && remainingCount > 0) {
                    target.add(usage.file);
                    remainingCount -= usage.liveRecordCount;
                } else {
                    otherUsages.add(usage);
                }
            }
        }
        return otherUsages;
    }

    private SequencedSet<DataFile> selectSparseFiles(List<FileUsage> choices, GarbageBudget budget, long pendingBytes) {
        long garbageBytes =
                choices.stream().mapToLong(FileUsage::getGarbageBytes).sum();
        SequencedSet<DataFile> files = new LinkedHashSet<>();
        long allowedBytes = Math.min(
                stateBytes * settings.garbagePercent() / 100,
                Math.max(budget.usefulBytes(), stateBytes / IDLE_GARBAGE_DIVISOR));
        long limitBytes = Math.clamp(
                garbageBytes + pendingBytes + Math.min(budget.spareBytes() - budget.expectedBytes(), allowedBytes),
                0,
                allowedBytes);
        if (garbageBytes <= limitBytes) {
            return files;
        }
        long excessBytes = garbageBytes - limitBytes + limitBytes / HYSTERESIS_DIVISOR;
        long freedBytes = 0;
        long remainingCount = getRecordLimit();
        double maxAmplification = budget.computeMaxAmplification();
        for (FileUsage usage : listCandidates(choices, maxAmplification)) {
            if ((freedBytes < excessBytes || usage.liveBytes == 0) && remainingCount > 0) {
                files.add(usage.file);
                freedBytes += usage.getGarbageBytes();
                remainingCount -= usage.liveRecordCount;
            }
        }
        if (freedBytes * maxAmplification * SCAN_COST_DIVISOR < stateBytes && remainingCount > 0) {
            files.clear();
        }
        return files;
    }

    /**
     * Young details die fastest, so a young file gains most from waiting; see journal/bytes-written.md. Sorts by a copy of the
     * keys, since a file may grow meanwhile.
     */
    private List<FileUsage> listCandidates(List<FileUsage> choices, double maxAmplification) {
        record Candidate(FileUsage usage, double amplification) {
            double computeCost(long lastId) {
                return amplification / Math.sqrt(1 + lastId - usage.idSum / usage.recordCount);
            }
        }
        return choices.stream()
                .map(usage -> new Candidate(usage, (double) usage.liveBytes / usage.getGarbageBytes()))
                .filter(candidate -> candidate.amplification <= maxAmplification && !candidate.usage.file.isDamaged())
                .sorted(Comparator.comparingDouble(candidate -> candidate.computeCost(lastId)))
                .map(Candidate::usage)
                .toList();
    }

    private long getRecordLimit() {
        return Math.max(liveRecordCount / STATE_DIVISOR, MIN_RECORD_LIMIT);
    }
}
