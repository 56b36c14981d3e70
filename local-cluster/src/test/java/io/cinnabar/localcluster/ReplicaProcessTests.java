package io.cinnabar.localcluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses {@code cat} as the replica, since it also exits when its standard input closes. */
class ReplicaProcessTests {
    @TempDir
    private Path directory;

    private Path dataDirectory;
    private ReplicaProcess replica;

    @BeforeEach
    void createReplica() throws IOException {
        dataDirectory = Files.createDirectory(directory.resolve("data"));
        replica = new ReplicaProcess(List.of("cat"), dataDirectory, directory.resolve("log"));
    }

    @AfterEach
    void closeReplica() {
        replica.close();
    }

    @Test
    void pauseAndResumeChangeTheProcessState() {
        replica.start();
        replica.pause();
        await().until(() -> readProcessStatus(replica.getPid()).contains("(stopped)"));
        replica.resume();
        await().until(() -> !readProcessStatus(replica.getPid()).contains("(stopped)"));
        assertThat(replica.getResidentBytes()).isPositive();
    }

    @Test
    void killEndsAPausedProcessAndIsNotAnUnexpectedExit() {
        replica.start();
        long pid = replica.getPid();
        replica.pause();
        replica.kill();
        assertThat(ProcessHandle.of(pid)).isEmpty();
        assertThat(replica.getUnexpectedExitStatus()).isEmpty();
    }

    @Test
    void reportsAProcessThatExitsByItself() {
        replica.start(directory.resolve("absent-file").toString());
        await().until(() -> !replica.isRunning());
        assertThat(replica.getUnexpectedExitStatus()).hasValue(1);
        assertThat(replica.getLogFile()).content().contains("absent-file");
    }

    @Test
    void restoresAnOlderCopyOfTheData() throws IOException {
        Files.writeString(dataDirectory.resolve("log-1"), "old");
        replica.copyData(directory.resolve("copy"));
        Files.writeString(dataDirectory.resolve("log-1"), "new");
        Files.writeString(dataDirectory.resolve("log-2"), "new");

        replica.restoreData(directory.resolve("copy"));
        replica.evictDataFromPageCache();

        assertThat(dataDirectory.resolve("log-1")).hasContent("old");
        assertThat(dataDirectory.resolve("log-2")).doesNotExist();
    }

    @Test
    void refusesToEraseTheDataOfARunningProcess() {
        replica.start();
        assertThatThrownBy(replica::eraseData).hasMessageContaining("is running");
    }

    @Test
    void parentSigkillEndsAPausedProcess() throws Exception {
        Process parent = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        PausingParent.class.getName(),
                        directory.toString())
                .start();
        long childPid = Long.parseLong(parent.inputReader().readLine());

        parent.toHandle().destroyForcibly();

        // A container's init process may never reap the child.
        await().until(() -> readProcessStatus(childPid).isEmpty()
                || readProcessStatus(childPid).contains("(zombie)"));
    }

    private static String readProcessStatus(long pid) {
        try {
            return Files.readString(Path.of("/proc", Long.toString(pid), "status"));
        } catch (IOException e) {
            return "";
        }
    }

    /** Starts and pauses a process, prints its pid, and waits. */
    static final class PausingParent {
        public static void main(String[] arguments) throws IOException {
            Path directory = Path.of(arguments[0]);
            ReplicaProcess child = new ReplicaProcess(List.of("cat"), directory, directory.resolve("child.log"));
            child.start();
            child.pause();
            System.out.println(child.getPid());
            System.in.readAllBytes();
        }
    }
}
