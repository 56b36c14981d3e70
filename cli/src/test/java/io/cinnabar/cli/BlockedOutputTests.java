package io.cinnabar.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.localcluster.EmbeddedCluster;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.server.runtime.ProcessOutput;
import io.cinnabar.verification.faults.workload.Polling;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.management.ObjectName;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Processes whose standard output and standard error are one pipe, which is full from their start. */
@Timeout(120)
class BlockedOutputTests {
    /** Linux gives a pipe 16 pages. */
    private static final String FILL_PIPE = "head -c $((16 * $(getconf PAGESIZE))) /dev/zero";

    private static final Duration TIMEOUT = Duration.ofSeconds(40);

    @TempDir
    Path directory;

    private ReplicaAddress address;
    private Process process;

    @BeforeEach
    void formatCluster() throws IOException {
        address = EmbeddedCluster.findFreeAddresses(1).getFirst();
        ClusterFormatter.format(directory.resolve("cluster"), List.of(address), false);
    }

    @AfterEach
    void killProcess() throws InterruptedException {
        process.destroyForcibly().waitFor();
    }

    @Test
    void replicaCommitsAndStopsOnRequest() throws Exception {
        startReplica("-Xlog:safepoint");
        try (CinnabarClient client =
                CinnabarClient.connect(ClientSettings.load(directory.resolve("cluster/client.properties")))) {
            ClusterAdministrator administrator = new ClusterAdministrator(client, TIMEOUT);
            Polling.waitUntil(
                    "the replica is ready", () -> ClusterAdministrator.isHealthy(administrator.getStatuses()));
            assertThat(administrator.storeCheckpoint()).isEmpty();
        }

        // Unlike Process.destroy, this leaves the pipe open.
        process.toHandle().destroy();

        assertThat(waitForExit()).isEqualTo(143);
    }

    @Test
    void failedTaskEndsTheProcess() throws Exception {
        try (ServerSocket httpPort = new ServerSocket()) {
            httpPort.bind(address.resolveHttpAddress());
            startReplica();
            assertThat(waitForExit()).isEqualTo(1);
        }
    }

    @Test
    void failedStartEndsTheProcess() throws Exception {
        try (ServerSocket clientPort = new ServerSocket()) {
            clientPort.bind(address.resolveClientAddress());
            startReplica();
            assertThat(waitForExit()).isEqualTo(1);
        }
    }

    @Test
    void exhaustedHeapEndsTheProcess() throws Exception {
        startJava(List.of(
                HeapExhaustion.class.getName(), directory.resolve("marker").toString()));
        Polling.waitUntil("descriptor 1 is redirected", () -> !isOutputAPipe());

        Files.createFile(directory.resolve("marker"));

        assertThat(waitForExit()).isEqualTo(3);
    }

    @Test
    @ExpectedToFail(
            value = "the JVM writes its log synchronously while it initializes",
            withExceptions = AssertionError.class)
    void warningOfTheJvmDoesNotBlockTheStart() throws Exception {
        startJava(List.of("-XX:NewSize=64m", "-XX:MaxNewSize=32m", SilentExit.class.getName()));

        assertThat(process.waitFor(5, TimeUnit.SECONDS)).isTrue();
    }

    @Test
    void heapThatIsExhaustedBeforeAnyOutputEndsTheProcess() throws Exception {
        startJava(List.of(SilentHeapExhaustion.class.getName()));

        assertThat(process.waitFor(5, TimeUnit.SECONDS)).isTrue();
    }

    @Test
    void outputResumesWhenThePipeIsRead() throws Exception {
        startJava(List.of(
                HeapExhaustion.class.getName(), directory.resolve("marker").toString()));
        Polling.waitUntil("descriptor 1 is redirected", () -> !isOutputAPipe());
        assertThat(process.inputReader(UTF_8).readLine()).endsWith("started");
        Polling.waitUntil("descriptor 1 is restored", this::isOutputAPipe);

        Files.createFile(directory.resolve("marker"));

        assertThat(process.inputReader(UTF_8).readLine()).contains("OutOfMemoryError");
    }

    @Test
    void logOfTheJvmDoesNotBlockAThreadDump() throws Exception {
        startJava(List.of(ThreadDump.class.getName(), directory.toString(), "what=safepoint"));

        Polling.waitUntil("the JVM runs after the dump", () -> Files.exists(directory.resolve("dumped")));
    }

    @Test
    void eventAfterACutThreadDumpStartsALine() throws Exception {
        startJava(List.of(ThreadDump.class.getName(), directory.toString()));
        Polling.waitUntil("the dump has ended", () -> Files.exists(directory.resolve("dumped")));
        // The pipe's content ends inside a line, as after a dump of which only a part fitted.
        assertThat(process.getInputStream().readNBytes(process.getInputStream().available()))
                .endsWith(0);

        Files.createFile(directory.resolve("marker"));

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).isEqualTo("\nfirst\nsecond\n");
    }

    /**
     * Dumps its threads, creates {@code dumped} in the directory {@code arguments[0]}, and writes two lines once
     * {@code marker} exists there. Any further arguments enable the JVM's log before the dump.
     */
    static final class ThreadDump {
        private ThreadDump() {}

        public static void main(String[] arguments) throws Exception {
            ProcessOutput.install();
            if (arguments.length > 1) {
                ManagementFactory.getPlatformMBeanServer()
                        .invoke(
                                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                                "vmLog",
                                new Object[] {Arrays.copyOfRange(arguments, 1, arguments.length)},
                                new String[] {String[].class.getName()});
                System.gc();
                // The JVM's log is written by another thread, which reports no progress.
                Thread.sleep(500);
            }
            // One thread handles the signals in turn, so this hook starts after the dump.
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                try {
                    Files.createFile(Path.of(arguments[0], "dumped"));
                    while (!Files.exists(Path.of(arguments[0], "marker"))) {
                        Thread.sleep(10);
                    }
                } catch (IOException | InterruptedException e) {
                    throw new IllegalStateException(e);
                }
                System.err.print("first\n");
                System.err.print("second\n");
                ProcessOutput.flushOrExit(0);
            }));
            long signalThreadId = Thread.getAllStackTraces().keySet().stream()
                    .filter(thread -> thread.getName().equals("Signal Dispatcher"))
                    .findFirst()
                    .orElseThrow()
                    .threadId();
            long idleCpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(signalThreadId);
            new ProcessBuilder("bash", "-c", "kill -QUIT $PPID").start();
            while (ManagementFactory.getThreadMXBean().getThreadCpuTime(signalThreadId) == idleCpuNanos) {
                Thread.sleep(10);
            }
            new ProcessBuilder("bash", "-c", "kill -TERM $PPID").start();
            Thread.sleep(TIMEOUT);
        }
    }

    /** Writes a line, and exhausts its heap once the file {@code arguments[0]} exists. */
    static final class HeapExhaustion {
        private HeapExhaustion() {}

        public static void main(String[] arguments) throws InterruptedException {
            ProcessOutput.install();
            System.err.println("started");
            while (!Files.exists(Path.of(arguments[0]))) {
                Thread.sleep(10);
            }
            System.err.println(new long[1 << 28].length);
        }
    }

    static final class SilentHeapExhaustion {
        private SilentHeapExhaustion() {}

        public static void main(String[] arguments) {
            ProcessOutput.install();
            System.err.println(new long[1 << 28].length);
        }
    }

    static final class SilentExit {
        private SilentExit() {}

        public static void main(String[] arguments) {
            Runtime.getRuntime().halt(0);
        }
    }

    private boolean isOutputAPipe() {
        try {
            return Files.readSymbolicLink(Path.of("/proc/%d/fd/1".formatted(process.pid())))
                    .toString()
                    .startsWith("pipe:");
        } catch (IOException e) {
            throw new AssertionError("the process has ended", e);
        }
    }

    private void startReplica(String... jvmOptions) throws IOException {
        List<String> arguments = new ArrayList<>(List.of(jvmOptions));
        Path replica = ClusterFormatter.resolveReplicaDirectory(directory.resolve("cluster"), 1);
        arguments.addAll(List.of(Main.class.getName(), "start", replica.toString(), "--workers", "1"));
        startJava(arguments);
    }

    private void startJava(List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                "bash",
                "-c",
                FILL_PIPE + "; exec \"$@\"",
                "bash",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../bin/jvm.options",
                "@../bin/replica.options",
                "-Xms128m",
                "-Xmx256m",
                "-Xmn32m",
                "-cp",
                System.getProperty("java.class.path")));
        command.addAll(arguments);
        process = new ProcessBuilder(command).redirectErrorStream(true).start();
    }

    private int waitForExit() throws InterruptedException {
        assertThat(process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                .as("the process has ended")
                .isTrue();
        return process.exitValue();
    }
}
