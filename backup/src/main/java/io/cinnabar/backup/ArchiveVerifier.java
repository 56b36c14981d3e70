package io.cinnabar.backup;

import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether an archive can be restored to the end of its log. The thread of the bases rereads the files that such
 * a restore needs, and between two passes the thread of the log compares their sizes.
 */
final class ArchiveVerifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveVerifier.class);
    private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The pause after a pass, as a multiple of its duration. */
    private static final int PAUSE_FACTOR = 50;

    /** A base that was read whole. */
    record IntactBase(ArchiveDirectory.Base base, LogPoint point, long fileBytes) {}

    /** @param start the base from which the log had no gap, or null */
    private record Result(long changeCount, @Nullable IntactBase start) {}

    private final ArchiveDirectory directory;
    private final ArchiveLog log;
    private final AtomicLong changeCount = new AtomicLong();
    private volatile Result result = new Result(-1, null);

    // Of the last pass, and confined to the thread of the bases.
    private final Map<ArchiveDirectory.Base, Optional<IntactBase>> verdictsByBase = new HashMap<>();
    private ArchiveDirectory.@Nullable Base newestBase;
    private long nextPassNanos;

    ArchiveVerifier(ArchiveDirectory directory, ArchiveLog log) {
        this.directory = directory;
        this.log = log;
    }

    /** Requires another pass, as after a gap. Thread-safe. */
    void invalidateResult() {
        changeCount.incrementAndGet();
    }

    /** Returns whether the last pass succeeded, and its files still have their sizes. For the thread of the log. */
    boolean checkFiles() {
        Result checked = result;
        IntactBase start = checked.start();
        try {
            if (log.detectChange(start == null ? Long.MAX_VALUE : start.base().index())) {
                invalidateResult();
            }
            if (start == null || checked.changeCount() != changeCount.get()) {
                return false;
            }
            if (Files.size(start.base().file()) == start.fileBytes()) {
                return true;
            }
        } catch (IOException | StorageException e) {
            LOGGER.warn("cannot check the archive's files: {}", e.toString());
        }
        invalidateResult();
        return false;
    }

    /** Makes a pass if one is due. Returns the newest base if a restore from it reaches the end of the log. */
    Optional<IntactBase> verifyNewestBase() {
        long passChangeCount = changeCount.get();
        List<ArchiveDirectory.Base> bases = directory.listBases();
        if (bases.isEmpty()) {
            result = new Result(passChangeCount, null);
        } else if (result.changeCount() != passChangeCount
                || !bases.getLast().equals(newestBase)
                || System.nanoTime() - nextPassNanos >= 0) {
            long startNanos = System.nanoTime();
            verdictsByBase.clear();
            newestBase = bases.getLast();
            result = new Result(passChangeCount, findStart(bases));
            long endNanos = System.nanoTime();
            nextPassNanos = endNanos + Math.max(MIN_PAUSE_NANOS, PAUSE_FACTOR * (endNanos - startNanos));
        }
        return Optional.ofNullable(result.start()).filter(start -> start.base().equals(newestBase));
    }

    /** Reads {@code base}, unless that was done since the last pass began. */
    Optional<IntactBase> verifyBase(ArchiveDirectory.Base base) {
        return verdictsByBase.computeIfAbsent(base, _ -> {
            try {
                long fileBytes = Files.size(base.file());
                return Optional.of(new IntactBase(
                        base, BackupReader.verify(base.file(), (_, _) -> {}).point(), fileBytes));
            } catch (IOException | StorageException e) {
                logFailure(e);
                return Optional.empty();
            }
        });
    }

    /** As a restore does, it takes the newest intact base. */
    private @Nullable IntactBase findStart(List<ArchiveDirectory.Base> bases) {
        for (ArchiveDirectory.Base base : bases.reversed()) {
            IntactBase intact = verifyBase(base).orElse(null);
            if (intact != null) {
                try {
                    requireContiguousLog(intact.point());
                    return intact;
                } catch (IOException | StorageException e) {
                    logFailure(e);
                    return null;
                }
            }
        }
        return null;
    }

    private void requireContiguousLog(LogPoint start) throws IOException {
        LogEntry last = log.getLastEntry();
        AtomicLong reachedIndex = new AtomicLong(start.index());
        directory.readLogFrom(start.index(), () -> true, (segment, entry) -> {
            ArchiveReplay.requireSameHistory(entry, start);
            if (segment.isNextEntry(entry, reachedIndex.get())) {
                reachedIndex.incrementAndGet();
            }
        });
        if (last != null && reachedIndex.get() < last.index()) {
            throw new IOException("its log has a gap or is damaged after index=" + reachedIndex);
        }
    }

    private static void logFailure(Exception failure) {
        if (!Thread.currentThread().isInterrupted()) {
            LOGGER.error("the archive failed its verification: {}", failure.toString());
        }
    }
}
