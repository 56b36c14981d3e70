package io.cinnabar.verification.faults.injection;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.admin.ReaderAdministrator;
import io.cinnabar.localcluster.ReplicaProcess;
import io.cinnabar.verification.faults.history.Findings;
import io.cinnabar.verification.faults.history.Promise;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Faults of readers, which stay in force during those of the voters, since any number of readers may fail. */
public final class ReaderFaults {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);

    private enum Kind {
        KILL,
        PAUSE,
        ERASE,
        RESTART
    }

    private final FaultCluster cluster;
    private final List<ReplicaProcess> readers;
    private final SplittableRandom random;
    private final Findings findings;
    private final Consumer<String> eventLog;

    public ReaderFaults(FaultCluster cluster, long seed, Findings findings, Consumer<String> eventLog) {
        this.cluster = cluster;
        this.findings = findings;
        this.eventLog = eventLog;
        readers = cluster.getProcesses().getReaders();
        random = new SplittableRandom(seed);
    }

    /** Ends the earlier faults, and gives about a third of the readers a new one. */
    public void injectNextFaults() {
        startAll();
        for (int index = 0; index < readers.size(); index++) {
            if (random.nextInt(3) == 0) {
                Kind kind = Kind.values()[random.nextInt(Kind.values().length)];
                eventLog.accept("%s reader-%d".formatted(kind.name().toLowerCase(Locale.ROOT), index + 1));
                findings.incrementCounter("reader_faults");
                injectFault(kind, readers.get(index));
            }
        }
    }

    /** Ends all faults, and waits until every reader is a complete copy. */
    public void recoverAll() {
        startAll();
        try (CinnabarClient client = CinnabarClient.connect(cluster.getClientSettings())) {
            new ReaderAdministrator(client).requireReady(readers.size(), READY_TIMEOUT);
        } catch (IllegalStateException e) {
            findings.reportViolation(Promise.PROGRESS, String.valueOf(e.getMessage()));
        }
    }

    private static void injectFault(Kind kind, ReplicaProcess reader) {
        if (kind == Kind.PAUSE) {
            reader.pause();
            return;
        }
        reader.kill();
        if (kind == Kind.ERASE && Files.isDirectory(reader.getDataDirectory())) {
            reader.eraseData();
        }
        if (kind != Kind.KILL) {
            reader.start("--workers", "2");
        }
    }

    private void startAll() {
        for (ReplicaProcess reader : readers) {
            reader.getUnexpectedExitStatus()
                    .ifPresent(status -> findings.reportViolation(
                            Promise.NO_CRASH,
                            "a reader exited with status=%d:%n%s".formatted(status, reader.readLogTail())));
            reader.resume();
            if (!reader.isRunning()) {
                reader.start("--workers", "2");
            }
        }
    }
}
