package io.cinnabar.backup;

import io.cinnabar.storage.LogEntry;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread of an archive's bases: deletes what has expired, verifies the rest, and takes a base when one is due. */
final class BaseScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(BaseScheduler.class);
    private static final long CHECK_MILLIS = 200;
    private static final long RETRY_MILLIS = 1000;

    /** Bounds the replay of a restore: this much log gets a base too, unless a base is larger. */
    private static final long MAX_LOG_BYTES = 2L << 30;

    /** The log time of the latest entry that was seen, when that was, and whether this process could append it. */
    private record Progress(long logTime, long nanos, boolean isAppended) {}

    private final ArchiveDirectory directory;
    private final Archiver.Settings settings;
    private final ArchiveLog log;
    private final ArchiveVerifier verifier;
    private final BaseFetcher fetcher;
    private volatile Progress progress;
    private boolean isFetchPending;

    BaseScheduler(
            ArchiveDirectory directory,
            Archiver.Settings settings,
            ArchiveLog log,
            ArchiveVerifier verifier,
            BaseFetcher fetcher) {
        this.directory = directory;
        this.settings = settings;
        this.log = log;
        this.verifier = verifier;
        this.fetcher = fetcher;
        LogEntry last = log.getLastEntry();
        progress = new Progress(last == null ? 0 : last.logTime(), System.nanoTime(), false);
    }

    /** Reports an entry of the cluster. Thread-safe. */
    void recordProgress(long logTime, boolean isAppended) {
        progress = new Progress(logTime, System.nanoTime(), isAppended);
    }

    void runUntil(BooleanSupplier isStopped) {
        try {
            while (!isStopped.getAsBoolean()) {
                try {
                    maintainBases();
                    Thread.sleep(CHECK_MILLIS);
                } catch (IOException | RuntimeException e) {
                    if (!isStopped.getAsBoolean()) {
                        LOGGER.warn("a base backup failed, and will be repeated: {}", e.toString());
                    }
                    Thread.sleep(RETRY_MILLIS);
                }
            }
        } catch (InterruptedException e) {
            LOGGER.debug("the archiver stops", e);
        }
    }

    private void maintainBases() throws IOException, InterruptedException {
        directory.deleteExpiredFiles(
                estimateTime() - settings.retention().toMillis(),
                base -> verifier.verifyBase(base).isPresent());
        // A base that the log has not reached would be of no use, and would take the space that the log needs.
        boolean canAppend = progress.isAppended();
        Optional<ArchiveVerifier.IntactBase> newest = verifier.verifyNewestBase();
        if (canAppend && (newest.isEmpty() || isOutdated(newest.get()))) {
            if (!isFetchPending) {
                // The entries before the base then expire with the previous one.
                log.endSegment();
                isFetchPending = true;
            }
            BackupHeader header = fetcher.fetchBase();
            isFetchPending = false;
            LOGGER.info("stored a base: index={} stateBytes={}", header.point().index(), header.stateBytes());
        }
    }

    /** Advances while the cluster is unreachable. A clock that is ahead, here or in the cluster, deletes nothing. */
    private long estimateTime() {
        Progress latest = progress;
        return Math.min(
                System.currentTimeMillis(),
                latest.logTime() + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - latest.nanos()));
    }

    private boolean isOutdated(ArchiveVerifier.IntactBase newest) {
        long logBytes = directory.listSegmentsFrom(newest.base().index()).stream()
                .mapToLong(segment -> segment.readSize(directory.openFiles()))
                .sum();
        return progress.logTime() - newest.base().logTime()
                        >= settings.baseInterval().toMillis()
                || logBytes >= Math.max(MAX_LOG_BYTES, newest.fileBytes());
    }
}
