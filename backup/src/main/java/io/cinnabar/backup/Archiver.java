package io.cinnabar.backup;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a directory restorable to any recent time: follows the log, takes base backups, and deletes what has expired. */
public final class Archiver {
    /**
     * What an archive keeps.
     *
     * @param retention every time within it can be restored, so the newest base before it is kept too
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
    private static final long RETRY_MILLIS = 1000;

    private final ClientSettings clientSettings;
    private final ArchiveDirectory directory;
    private final Settings settings;

    /** The highest index that this or an earlier process has synced. A restore refuses a log that ends before it. */
    private long syncedIndex;

    private boolean hasAppendFailed;
    private volatile long restorableTime;
    private volatile boolean isStopped;

    public Archiver(ClientSettings clientSettings, Path directory, Settings settings) {
        this.clientSettings = clientSettings;
        this.directory = new ArchiveDirectory(directory);
        this.settings = settings;
    }

    /** Returns the log time up to which a restore reaches, or 0 while the files are not verified to allow one. Thread-safe. */
    public long getRestorableTime() {
        return restorableTime;
    }

    /** Makes {@link #run} return soon. Thread-safe. */
    public void stop() {
        isStopped = true;
    }

    /** Runs through any outage of the cluster or the disk, until {@link #stop} or a failure that needs an operator. */
    public void run() throws IOException, InterruptedException {
        UUID clusterId = clientSettings.clusterId();
        if (clusterId == null) {
            throw new IllegalArgumentException("an archive needs cluster-id in the client's properties");
        }
        // Each client has one request in flight, so that it is alone in its frame.
        try (FileSystem.DirectoryLock _ = directory.openFiles().lock("lock");
                CinnabarClient logClient = CinnabarClient.connect(clientSettings);
                ArchiveLog log = new ArchiveLog(
                        directory.openFiles(), clusterId, clientSettings.certificateAuthority() != null)) {
            directory.requireCluster(clusterId);
            directory.requireOwnFiles();
            directory.resetDownload();
            syncedIndex = directory.readSyncedIndex().orElse(0);
            ArchiveVerifier verifier = new ArchiveVerifier(directory, log);
            CinnabarClient baseClient = CinnabarClient.connect(clientSettings);
            BaseScheduler scheduler =
                    new BaseScheduler(directory, settings, log, verifier, new BaseFetcher(baseClient, directory));
            Thread baseThread =
                    Thread.ofPlatform().name("archive-base").daemon().start(() -> scheduler.runUntil(() -> isStopped));
            try {
                writeStatus();
                followLog(new LogFollower(logClient, log, waitForReplicaIds(logClient)), log, verifier, scheduler);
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

    private void followLog(LogFollower follower, ArchiveLog log, ArchiveVerifier verifier, BaseScheduler scheduler)
            throws IOException, InterruptedException {
        for (long statusNanos = System.nanoTime(); !isStopped; ) {
            List<LogEntry> entries = follower.readNextEntries();
            if (!entries.isEmpty()) {
                boolean isAppended = tryAppendEntries(entries, log, verifier);
                scheduler.recordProgress(entries.getLast().logTime(), isAppended);
                if (!isAppended) {
                    Thread.sleep(RETRY_MILLIS);
                }
            }
            boolean isRestorable = verifier.checkFiles();
            LogEntry last = log.getLastEntry();
            if (last != null) {
                syncedIndex = Math.max(syncedIndex, last.index());
                restorableTime = isRestorable && last.index() == syncedIndex ? last.logTime() : 0;
            }
            if (System.nanoTime() - statusNanos >= STATUS_NANOS) {
                statusNanos = System.nanoTime();
                writeStatus();
            }
        }
        writeStatus();
    }

    private boolean tryAppendEntries(List<LogEntry> entries, ArchiveLog log, ArchiveVerifier verifier) {
        LogEntry previous = log.getLastEntry();
        try {
            log.appendEntries(entries);
        } catch (StorageException e) {
            LOGGER.warn("cannot append to the archive, which will be repeated: {}", e.getMessage());
            hasAppendFailed = true;
            return false;
        }
        // A failed write may have damaged the earlier records in its block.
        if (hasAppendFailed || previous == null || entries.getFirst().index() != previous.index() + 1) {
            hasAppendFailed = false;
            verifier.invalidateResult();
        }
        return true;
    }

    private void writeStatus() {
        try {
            directory.writeStatus(syncedIndex, restorableTime);
        } catch (IOException | StorageException e) {
            LOGGER.warn("cannot write the archive's status, which will be repeated: {}", e.getMessage());
        }
    }
}
