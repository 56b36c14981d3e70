package io.cinnabar.cli.server;

import io.cinnabar.benchmark.scenario.TrainingRun;
import io.cinnabar.cli.logging.LogLayout;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.server.Server;
import io.cinnabar.server.StartMode;
import io.cinnabar.server.config.ServerConfiguration;
import io.cinnabar.storage.file.DirectoryFlock;
import io.cinnabar.storage.file.DirectoryLockedException;
import io.cinnabar.transport.security.SecurityFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A second process of a replica, which has its code compiled by the time that the first one ends. It then starts like
 * any other process. Until then it opens no file of the data directory and no connection to a peer. See
 * journal/standby.md.
 */
final class Standby {
    private static final Logger LOGGER = LoggerFactory.getLogger(Standby.class);

    /** A supervisor starts the next standby just after a takeover, whose rejoin the training would slow. */
    private static final Duration TRAINING_DELAY = Duration.ofSeconds(5);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    private final CountDownLatch takeover = new CountDownLatch(1);

    private Standby() {}

    /**
     * Returns the replica once this process has its data directory, at once if no other has it.
     *
     * @param configurationLoader reads the configuration again, which may have changed during the wait
     */
    static Server takeOver(ServerConfiguration initial, Supplier<ServerConfiguration> configurationLoader)
            throws IOException {
        Standby standby = new Standby();
        boolean isTlsEnabled = SecurityFiles.hasCredentials(initial.securityDirectory());
        Thread.ofPlatform().name("standby-training").daemon().start(() -> standby.runTraining(isTlsEnabled));
        LOGGER.info("the standby waits for directory={}", initial.dataDirectory());
        ServerConfiguration configuration = initial;
        while (true) {
            if (Files.exists(configuration.dataDirectory())) {
                DirectoryFlock.waitUntilUnlocked(configuration.dataDirectory());
            }
            StartMode startMode =
                    new StartMode(ManagementFactory.getRuntimeMXBean().getUptime(), true);
            configuration = configurationLoader.get();
            try {
                Server server = new Server(configuration, InventoryStateMachine::create, startMode);
                standby.takeover.countDown();
                LOGGER.info("the standby has taken over");
                return server;
            } catch (DirectoryLockedException e) {
                // Another standby was faster, or the file system locks only files.
                LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
            }
        }
    }

    /** A failure leaves the process as slow to start as a new one, but no less correct. */
    private void runTraining(boolean isTlsEnabled) {
        try {
            if (!takeover.await(TRAINING_DELAY.toMillis(), TimeUnit.MILLISECONDS)) {
                LogLayout.runMuted(() -> trainInScratchDirectory(isTlsEnabled));
                LOGGER.info("the standby is ready");
            }
        } catch (InterruptedException | CancellationException _) {
            LOGGER.info("the training has ended early");
        } catch (RuntimeException e) {
            LOGGER.warn(
                    "the standby is ready, but its training has failed, so a takeover will be slower: {}",
                    e.toString());
        }
    }

    private void trainInScratchDirectory(boolean isTlsEnabled) {
        try (ScratchDirectory scratch = new ScratchDirectory(Path.of(System.getProperty("java.io.tmpdir")))) {
            TrainingRun.runInDirectory(scratch.getPath(), isTlsEnabled, (directory, route) -> {
                if (takeover.getCount() == 0) {
                    throw new CancellationException();
                }
                return StartCommand.startTrainingReplica(directory, route);
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
