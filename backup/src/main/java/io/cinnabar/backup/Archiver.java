package io.cinnabar.backup;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a directory restorable to any recent time: follows the log, takes base backups, and deletes what has expired. */
public final class Archiver {
    /**
     * What an archive keeps.
     *
     * @param retention nothing older is kept, except the newest base and the log after it
     * @param baseInterval the most time between bases
     */
    public record Settings(Duration retention, Duration baseInterval) {
        public Settings {
            if (!baseInterval.isPositive() || retention.compareTo(baseInterval) <= 0) {
                throw new IllegalArgumentException(
                        "baseInterval=%s must be positive and below retention=%s".formatted(baseInterval, retention));
            }
        }
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(Archiver.class);
    private static final long STATUS_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long BASE_CHECK_MILLIS = 200;
    private static final long BASE_RETRY_MILLIS = 1000;

    /** A restore keeps the details of the log that it replays in the heap, so this much log gets a base too. */
    private static final long MAX_LOG_BYTES = 2L << 30;

    private final ClientSettings clientSettings;
    private final ArchiveDirectory directory;
    private final Settings settings;
    private final AtomicLong bytesSinceBase = new AtomicLong();

    /** The archive's log has no gap from this index on. It is 0 before the first entry. */
    private volatile long contiguousIndex;

    private volatile ArchiveDirectory.@Nullable Base newestBase;
    private volatile long logTime;
    private volatile long restorableTime;
    private volatile boolean isStopped;

    public Archiver(ClientSettings clientSettings, Path directory, Settings settings) {
        this.clientSettings = clientSettings;
        this.directory = new ArchiveDirectory(directory);
        this.settings = settings;
    }

    /** Returns the log time up to which a restore reaches, or 0 until the first base. Thread-safe. */
    public long getRestorableTime() {
        return restorableTime;
    }

    /** Makes {@link #run} return soon. Thread-safe. */
    public void stop() {
        isStopped = true;
    }

    /** Runs through any outage of the cluster, until {@link #stop} or a failure that needs an operator. */
    public void run() throws IOException, InterruptedException {
        UUID clusterId = clientSettings.clusterId();
        if (clusterId == null) {
            throw new IllegalArgumentException("an archive needs cluster-id in the client's properties");
        }
        // Each client has one request in flight, so that it is alone in its frame.
        try (FileSystem.DirectoryLock _ = new DiskFileSystem(directory.path()).lock("lock");
                CinnabarClient logClient = CinnabarClient.connect(clientSettings);
                ArchiveLog log = new ArchiveLog(directory.path(), clusterId)) {
            directory.requireCluster(clusterId);
            directory.requireOwnFiles();
            contiguousIndex = findContiguousIndex(log);
            CinnabarClient baseClient = CinnabarClient.connect(clientSettings);
            Thread baseThread = Thread.ofPlatform()
                    .name("archive-base")
                    .daemon()
                    .start(() -> maintainBases(new BaseFetcher(baseClient, directory)));
            try {
                followLog(new LogFollower(logClient, log, waitForReplicaIds(logClient)), log);
            } finally {
                isStopped = true;
                baseClient.close();
                baseThread.interrupt();
                baseThread.join();
            }
        }
    }

    private ReplicaSet waitForReplicaIds(CinnabarClient client) {
        while (!isStopped) {
            try {
                return ReplicaSet.copyOf(client.getMembersById().join().keySet());
            } catch (CompletionException e) {
                if (!CinnabarException.isTransient(e.getCause())) {
                    throw e;
                }
                LOGGER.warn("no replica answers: {}", e.getMessage());
            }
        }
        return ReplicaSet.of(1);
    }

    /** Reads the log after the newest base, since a gap or damage there calls for another base. */
    private long findContiguousIndex(ArchiveLog log) throws IOException {
        List<ArchiveDirectory.Base> bases = directory.listBases();
        LogEntry last = log.getLastEntry();
        if (last == null || bases.isEmpty()) {
            return last == null ? 0 : last.index();
        }
        AtomicLong reachedIndex = new AtomicLong(bases.getLast().index());
        for (ArchiveLog.Segment segment : ArchiveLog.listSegmentsFrom(directory.path(), reachedIndex.get())) {
            ArchiveLog.readSegment(segment, entry -> {
                if (segment.isNextEntry(entry, reachedIndex.get())) {
                    reachedIndex.incrementAndGet();
                    bytesSinceBase.addAndGet(entry.getEncodedLength());
                }
            });
        }
        return reachedIndex.get() >= last.index() ? Math.min(bases.getLast().index(), last.index()) : last.index();
    }

    private void followLog(LogFollower follower, ArchiveLog log) throws IOException, InterruptedException {
        for (long statusNanos = System.nanoTime(); !isStopped; ) {
            LogEntry previous = log.getLastEntry();
            List<LogEntry> entries = follower.copyNextEntries();
            if (entries.isEmpty()) {
                continue;
            }
            if (previous == null || entries.getFirst().index() != previous.index() + 1) {
                contiguousIndex = entries.getFirst().index();
            }
            LogEntry last = entries.getLast();
            logTime = last.logTime();
            bytesSinceBase.addAndGet(
                    entries.stream().mapToLong(LogEntry::getEncodedLength).sum());
            ArchiveDirectory.Base base = newestBase;
            if (base != null && base.index() >= contiguousIndex) {
                restorableTime = last.logTime();
            }
            if (System.nanoTime() - statusNanos >= STATUS_NANOS) {
                statusNanos = System.nanoTime();
                directory.writeStatus(last.index(), restorableTime);
            }
        }
        LogEntry last = log.getLastEntry();
        if (last != null) {
            directory.writeStatus(last.index(), restorableTime);
        }
    }

    private void maintainBases(BaseFetcher fetcher) {
        try {
            while (!isStopped) {
                Thread.sleep(tryMaintainBases(fetcher) ? BASE_CHECK_MILLIS : BASE_RETRY_MILLIS);
            }
        } catch (InterruptedException e) {
            LOGGER.debug("the archiver stops", e);
        }
    }

    private boolean tryMaintainBases(BaseFetcher fetcher) throws InterruptedException {
        try {
            List<ArchiveDirectory.Base> bases = directory.listBases();
            ArchiveDirectory.Base base = bases.isEmpty() ? null : bases.getLast();
            newestBase = base;
            if (logTime == 0) {
                return true;
            }
            directory.deleteExpiredFiles(logTime - settings.retention().toMillis());
            if (base == null
                    || base.index() < contiguousIndex
                    || logTime - base.logTime() >= settings.baseInterval().toMillis()
                    || bytesSinceBase.get() >= Math.max(MAX_LOG_BYTES, Files.size(base.file()))) {
                long earlierBytes = bytesSinceBase.get();
                BackupHeader header = fetcher.fetchBase();
                bytesSinceBase.addAndGet(-earlierBytes);
                LOGGER.info(
                        "stored a base: index={} stateBytes={}", header.point().index(), header.stateBytes());
            }
            return true;
        } catch (IOException | RuntimeException e) {
            if (!isStopped) {
                LOGGER.warn("a base backup failed, and will be repeated: {}", e.toString());
            }
            return false;
        }
    }
}
