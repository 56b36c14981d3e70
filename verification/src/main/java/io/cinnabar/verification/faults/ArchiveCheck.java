package io.cinnabar.verification.faults;

import io.cinnabar.backup.ArchiveRestore;
import io.cinnabar.backup.Archiver;
import io.cinnabar.backup.BackupHeader;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.client.feed.EventFeed;
import io.cinnabar.verification.faults.history.Findings;
import io.cinnabar.verification.faults.history.Promise;
import io.cinnabar.verification.faults.workload.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.function.Supplier;

/** Runs an archiver through all faults, and checks that a restore from its directory has the cluster's digest. */
final class ArchiveCheck implements AutoCloseable {
    private final Supplier<ClientSettings> settingsSupplier;
    private final Path directory;
    private final Findings findings;
    private final Archiver archiver;
    private final Thread thread;

    ArchiveCheck(Supplier<ClientSettings> settingsSupplier, Path directory, Findings findings) {
        this.settingsSupplier = settingsSupplier;
        this.directory = directory;
        this.findings = findings;
        archiver = new Archiver(
                settingsSupplier.get(),
                directory.resolve("archive"),
                new Archiver.Settings(Duration.ofMinutes(2), Duration.ofMinutes(1)));
        thread = Thread.ofPlatform().daemon().name("archiver").start(this::runArchiver);
    }

    /** No fault may be in force, and no erasure may follow. */
    void checkRestore() {
        waitForArchive();
        ClusterAdministrator.DigestComparison expected;
        try (CinnabarClient client = CinnabarClient.connect(settingsSupplier.get())) {
            expected = new ClusterAdministrator(client, Polling.PROGRESS_TIMEOUT).compareDigests();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while comparing digests", e);
        }
        waitForArchive();
        close();
        try {
            Path workDirectory = Files.createDirectory(directory.resolve("restore"));
            ArchiveRestore.End end = new ArchiveRestore.End(expected.index() + 1, Long.MAX_VALUE);
            BackupHeader restored = new ArchiveRestore(directory.resolve("archive"), end, workDirectory, false)
                    .writeBackup(workDirectory.resolve("restored.backup"))
                    .header();
            if (restored.point().position() != expected.position()
                    || !expected.digests().containsValue(HexFormat.of().toHexDigits(restored.digest()))) {
                findings.reportViolation(
                        Promise.ARCHIVE_HAS_EVERY_SALE, "restored %s, expected %s".formatted(restored, expected));
            }
            findings.incrementCounter("archive_restores");
        } catch (IOException e) {
            findings.reportViolation(Promise.ARCHIVE_HAS_EVERY_SALE, e.toString());
        }
    }

    @Override
    public void close() {
        archiver.stop();
        Polling.waitUntil("the archiver has stopped", () -> !thread.isAlive());
    }

    /** Waits until the archive can restore a later time than the cluster's current one. */
    private void waitForArchive() {
        try (CinnabarClient client = CinnabarClient.connect(settingsSupplier.get())) {
            long logTime = Polling.waitForResult("a replica answers", new EventFeed(client)::findLatestCursor)
                    .logTime();
            Polling.waitUntil("the archive passes log time " + logTime, () -> archiver.getRestorableTime() > logTime);
        }
    }

    private void runArchiver() {
        try {
            archiver.run();
        } catch (IOException | InterruptedException | RuntimeException e) {
            findings.reportViolation(Promise.ARCHIVE_HAS_EVERY_SALE, "the archiver failed: " + e);
        }
    }
}
