package io.cinnabar.localcluster;

import io.cinnabar.server.runtime.ResidentMemory;
import io.cinnabar.storage.file.RuntimeDirectory;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The process and data directory of one replica, through any number of restarts. Thread-safe.
 *
 * <p>The command must exit when its standard input closes, which is what ends it if this JVM is killed.
 */
public final class ReplicaProcess implements AutoCloseable {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
    private static final int LOG_TAIL_LINE_COUNT = 30;
    private static final String STANDBY_READY_MESSAGE = "the standby is ready";

    // A stopped process cannot notice that its parent has died, so a shell does, and resumes it.
    private static final String PAUSE_SCRIPT = "kill -STOP \"$0\"; echo; read line; kill -CONT \"$0\"";

    private final List<String> command;
    private final Path dataDirectory;
    private final Path logFile;
    private @Nullable Process process;
    private @Nullable Process standby;
    private long standbyLogOffset;
    private @Nullable Process pauseGuard;
    private @Nullable LimitedDisk limitedDisk;
    private boolean isClosed;

    /** Creates a replica that is not running. Its output will be appended to {@code logFile}. */
    public ReplicaProcess(List<String> command, Path dataDirectory, Path logFile) {
        this.command = new ArrayList<>(command);
        this.dataDirectory = dataDirectory;
        this.logFile = logFile;
    }

    public Path getDataDirectory() {
        return dataDirectory;
    }

    public Path getLogFile() {
        return logFile;
    }

    /** Returns the last lines of the log, for an error message. */
    public String readLogTail() {
        try {
            List<String> lines = Files.readAllLines(logFile, StandardCharsets.ISO_8859_1);
            return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Starts the process, with {@code extraArguments} for this run only, and does not wait until it serves. */
    public synchronized void start(String... extraArguments) {
        requireNotRunning();
        process = launchProcess(List.of(extraArguments));
    }

    /** Starts a standby beside the running process. {@link #kill} and {@link #stop} end both. */
    public synchronized void startStandby(String... extraArguments) {
        killStandby();
        standbyLogOffset = logFile.toFile().length();
        standby = launchProcess(
                Stream.concat(Stream.of(extraArguments), Stream.of("--standby")).toList());
    }

    /** Returns whether the standby has logged the end of its training. */
    public synchronized boolean isStandbyReady() {
        if (standby == null || !standby.isAlive()) {
            throw new IllegalStateException("the standby is not running; see logFile=" + logFile);
        }
        try (InputStream log = Files.newInputStream(logFile)) {
            log.skipNBytes(standbyLogOffset);
            return new String(log.readAllBytes(), StandardCharsets.ISO_8859_1).contains(STANDBY_READY_MESSAGE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Is {@link #kill}, but spares the standby, which from then on is this replica's process. */
    public synchronized void killBesideStandby() {
        Process successor = Objects.requireNonNull(standby, "no standby was started");
        standby = null;
        kill();
        process = successor;
    }

    private void killStandby() {
        if (standby != null) {
            standby.destroyForcibly().onExit().join();
            standby = null;
        }
    }

    private Process launchProcess(List<String> extraArguments) {
        if (isClosed) {
            throw new IllegalStateException("replica with dataDirectory=%s is closed".formatted(dataDirectory));
        }
        List<String> arguments = new ArrayList<>(command);
        for (String argument : extraArguments) {
            int index = argument.startsWith("--") ? arguments.indexOf(argument) : -1;
            if (index >= 0) {
                // An extra option replaces the cluster's, with its value.
                arguments.subList(index, index + 2).clear();
            }
        }
        arguments.addAll(extraArguments);
        try {
            return new ProcessBuilder(arguments)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Sets the program of later starts, such as the launcher of another release. */
    public synchronized void setLauncher(Path launcher) {
        command.set(0, launcher.toString());
    }

    /** Returns whether the process exists, paused or not. */
    public synchronized boolean isRunning() {
        return process != null && process.isAlive();
    }

    /** Returns the exit status if the process has ended by itself, that is without {@link #kill} or {@link #stop}. */
    public synchronized OptionalInt getUnexpectedExitStatus() {
        return process == null || process.isAlive() ? OptionalInt.empty() : OptionalInt.of(process.exitValue());
    }

    public synchronized long getPid() {
        return getRunningProcess().pid();
    }

    /** Sends SIGKILL, if the process is running, and waits until it has ended. */
    public synchronized void kill() {
        killStandby();
        if (process != null) {
            process.destroyForcibly().onExit().join();
            process = null;
        }
        resume();
    }

    /** Sends SIGTERM, if the process is running, and waits until it has ended; kills it after 30 s. */
    public synchronized void stop() {
        killStandby();
        resume();
        if (process != null) {
            // Process.destroy would also close standard input, which ends the replica without draining.
            process.toHandle().destroy();
            process.onExit()
                    .completeOnTimeout(process, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        }
        kill();
    }

    /** Sends SIGSTOP: the process keeps its connections open but answers nothing. */
    public synchronized void pause() {
        if (pauseGuard != null) {
            return;
        }
        try {
            pauseGuard = new ProcessBuilder("sh", "-c", PAUSE_SCRIPT, Long.toString(getPid()))
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            if (pauseGuard.getInputStream().read() < 0) {
                throw new IOException("cannot pause pid=" + getPid());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Sends SIGCONT, if the process is paused. */
    public synchronized void resume() {
        if (pauseGuard == null) {
            return;
        }
        try {
            pauseGuard.getOutputStream().close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        pauseGuard.onExit().join();
        pauseGuard = null;
    }

    /** Returns the resident set size, or 0 if the process is not running. */
    public synchronized long getResidentBytes() {
        return process == null ? 0 : ResidentMemory.readBytes(process.pid());
    }

    /** Returns the processor time of the current process, or zero if it is not running. */
    public synchronized Duration getCpuTime() {
        return process == null
                ? Duration.ZERO
                : process.info().totalCpuDuration().orElse(Duration.ZERO);
    }

    /** Returns the bytes that the current process has sent to disks, or 0 if it is not running. */
    public synchronized long getWrittenBytes() {
        if (process == null) {
            return 0;
        }
        Properties counters = new Properties();
        try (Reader reader = Files.newBufferedReader(Path.of("/proc", Long.toString(process.pid()), "io"))) {
            counters.load(reader);
        } catch (IOException processEnded) {
            return 0;
        }
        return Long.parseLong(counters.getProperty("write_bytes", "0"));
    }

    public synchronized long getDiskBytes() {
        return limitedDisk == null ? Directories.getFileBytes(dataDirectory) : limitedDisk.getUsedBytes();
    }

    /** Replaces the data directory by an empty {@link LimitedDisk} of {@code byteCount} bytes, until {@link #close}. */
    public synchronized void mountLimitedDisk(long byteCount) {
        eraseData();
        limitedDisk = new LimitedDisk(dataDirectory, byteCount);
    }

    public synchronized Optional<LimitedDisk> getLimitedDisk() {
        return Optional.ofNullable(limitedDisk);
    }

    /** Empties the data directory, as if the disk had been replaced. */
    public synchronized void eraseData() {
        requireNotRunning();
        Directories.clear(dataDirectory);
    }

    /** Deletes what the replica keeps in memory between its processes, as a reboot does. */
    public synchronized void eraseRuntimeFiles() {
        requireNotRunning();
        RuntimeDirectory.DEFAULT.deleteFiles(dataDirectory);
    }

    /** Copies the data directory to {@code target}. The process must be paused or not running. */
    public synchronized void copyData(Path target) {
        if (pauseGuard == null) {
            requireNotRunning();
        }
        Directories.copy(dataDirectory, target);
    }

    /** Replaces the contents of the data directory by a copy of {@code source}. */
    public synchronized void restoreData(Path source) {
        eraseData();
        Directories.copy(source, dataDirectory);
    }

    /** Like {@link #restoreData}, but moves the files of {@code source}, so that within one disk nothing is copied. */
    public synchronized void replaceData(Path source) {
        eraseData();
        Directories.move(source, dataDirectory);
    }

    public synchronized void evictDataFromPageCache() {
        requireNotRunning();
        PageCache.evictDirectory(dataDirectory);
    }

    /** Kills the process and refuses further starts. */
    @Override
    public synchronized void close() {
        isClosed = true;
        kill();
        getLimitedDisk().ifPresent(LimitedDisk::close);
    }

    private Process getRunningProcess() {
        if (process == null || !process.isAlive()) {
            throw new IllegalStateException("replica is not running; see logFile=" + logFile);
        }
        return process;
    }

    private void requireNotRunning() {
        if (isRunning()) {
            throw new IllegalStateException("replica with dataDirectory=%s is running".formatted(dataDirectory));
        }
    }
}
