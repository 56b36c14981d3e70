package io.cinnabar.verification.faults.injection;

import io.cinnabar.client.ClientSettings;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.localcluster.Directories;
import io.cinnabar.localcluster.LimitedDisk;
import io.cinnabar.localcluster.LocalCluster;
import io.cinnabar.localcluster.LocalClusterOptions;
import io.cinnabar.localcluster.PeerNetwork;
import io.cinnabar.localcluster.ReplicaProcess;
import io.cinnabar.verification.faults.history.Findings;
import io.cinnabar.verification.faults.history.Promise;
import io.cinnabar.verification.faults.workload.ClusterMonitor;
import io.cinnabar.verification.faults.workload.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** A local cluster behind a {@link PeerNetwork}, with the faults that a schedule or a test injects. Confined to one thread. */
public final class FaultCluster implements AutoCloseable {
    /** A checkpoint every few seconds and a short log, so that both recovery routes occur. */
    public static final List<String> SMALL_LOG_ARGUMENTS =
            List.of("--checkpoint-log-bytes", "2000000", "--log-retention-bytes", "8000000");

    private final LocalCluster processes;
    private final PeerNetwork network;
    private final ClusterMonitor monitor;
    private final Set<Integer> leavingIds = new HashSet<>();
    private final Findings findings;
    private final Consumer<String> eventLog;

    /** Formats a cluster, and starts no replica. */
    public FaultCluster(LocalClusterOptions options, Findings findings, Consumer<String> eventLog) throws IOException {
        this.findings = findings;
        this.eventLog = eventLog;
        processes = LocalCluster.format(options.withPeerProxies(true));
        network = processes.getPeerNetwork().orElseThrow();
        monitor = new ClusterMonitor(
                getClientSettings(),
                ReplicaSet.createRange(options.replicaCount()).toList(),
                findings);
    }

    public LocalCluster getProcesses() {
        return processes;
    }

    public PeerNetwork getNetwork() {
        return network;
    }

    /** Reads the current settings, whose addresses each change of membership rewrites. */
    public ClientSettings getClientSettings() {
        try {
            return processes.placeClient(ClientSettings.load(processes.getClientPropertiesFile()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public ClusterMonitor getMonitor() {
        return monitor;
    }

    public List<Integer> listOtherReplicas(Collection<Integer> replicaIds) {
        return monitor.listReplicaIds().stream()
                .filter(replicaId -> !replicaIds.contains(replicaId))
                .toList();
    }

    /** Starts those of {@code replicaIds} that are not running. Each has a different number of workers. */
    public void startReplicas(List<Integer> replicaIds, String... extraArguments) {
        for (int replicaId : replicaIds) {
            checkExitStatus(replicaId);
            if (!processes.getReplica(replicaId).isRunning()) {
                eventLog.accept("start " + replicaId + " " + String.join(" ", extraArguments));
                List<String> arguments = new ArrayList<>(List.of(extraArguments));
                arguments.addAll(List.of("--workers", formatWorkerCount(replicaId)));
                processes.getReplica(replicaId).start(arguments.toArray(String[]::new));
            }
        }
    }

    public void killReplicas(List<Integer> replicaIds) {
        eventLog.accept("kill " + replicaIds);
        replicaIds.forEach(this::checkExitStatus);
        replicaIds.parallelStream()
                .forEach(replicaId -> processes.getReplica(replicaId).kill());
    }

    public void startStandbys(List<Integer> replicaIds) {
        eventLog.accept("start standbys " + replicaIds);
        replicaIds.forEach(
                replicaId -> processes.getReplica(replicaId).startStandby("--workers", formatWorkerCount(replicaId)));
    }

    /** Kills the processes of {@code replicaIds}, so that their standbys take over. */
    public void killBesideStandbys(List<Integer> replicaIds) {
        eventLog.accept("kill beside standbys " + replicaIds);
        replicaIds.forEach(this::checkExitStatus);
        replicaIds.parallelStream()
                .forEach(replicaId -> processes.getReplica(replicaId).killBesideStandby());
    }

    public void pauseReplicas(List<Integer> replicaIds) {
        eventLog.accept("pause " + replicaIds);
        replicaIds.stream()
                .map(processes::getReplica)
                .filter(ReplicaProcess::isRunning)
                .forEach(ReplicaProcess::pause);
    }

    /** Cuts {@code replicaIds} off from the other replicas, but not from each other or from clients. */
    public void isolateReplicas(List<Integer> replicaIds) {
        eventLog.accept("isolate " + replicaIds);
        network.blockBothWays(replicaIds, listOtherReplicas(replicaIds));
    }

    public boolean hasLimitedDisks() {
        return processes.getReplica(1).getLimitedDisk().isPresent();
    }

    /** Leaves each of the limited disks {@code freeBytes}, until {@link #releaseDiskSpace}. */
    public void fillDisks(List<Integer> replicaIds, long freeBytes) {
        eventLog.accept("fill the disks of " + replicaIds + " to freeBytes=" + freeBytes);
        replicaIds.forEach(replicaId ->
                processes.getReplica(replicaId).getLimitedDisk().orElseThrow().takeSpace(freeBytes));
    }

    public void releaseDiskSpace() {
        processes.getReplicas().forEach(replica -> replica.getLimitedDisk().ifPresent(LimitedDisk::releaseSpace));
    }

    public void separateReplicas(List<Integer> firstSide, List<Integer> secondSide) {
        eventLog.accept("separate " + firstSide + " from " + secondSide);
        network.blockBothWays(firstSide, secondSide);
    }

    public void eraseData(int replicaId) {
        killReplicas(List.of(replicaId));
        eventLog.accept("erase " + replicaId);
        processes.getReplica(replicaId).eraseData();
    }

    /** Copies the data directory, with the replica paused meanwhile if it is running. */
    public void copyData(int replicaId) {
        eventLog.accept("copy " + replicaId);
        ReplicaProcess replica = processes.getReplica(replicaId);
        Directories.delete(getCopyDirectory(replicaId));
        pauseReplicas(List.of(replicaId));
        // A file operation that was in progress at the signal still completes.
        Polling.sleepMillis(200);
        replica.copyData(getCopyDirectory(replicaId));
        replica.resume();
    }

    /** Kills the replica, and restores the last {@link #copyData}. */
    public void restoreData(int replicaId, RestoreMethod method) {
        killReplicas(List.of(replicaId));
        eventLog.accept("restore " + replicaId + " by " + method);
        method.restoreDirectory(
                getCopyDirectory(replicaId), processes.getReplica(replicaId).getDataDirectory());
    }

    /** Kills the replica, and erases what a reboot of its machine would. */
    public void rebootMachine(int replicaId) {
        killReplicas(List.of(replicaId));
        eventLog.accept("reboot " + replicaId);
        processes.getReplica(replicaId).eraseRuntimeFiles();
    }

    /** Heals the network and the disks, resumes and starts all replicas, and waits until all have caught up. */
    public void recoverAll() {
        eventLog.accept("heal");
        network.healAll();
        releaseDiskSpace();
        monitor.listReplicaIds()
                .forEach(replicaId -> processes.getReplica(replicaId).resume());
        startReplicas(monitor.listReplicaIds());
        monitor.waitUntilAllServeAndVote();
    }

    /** Allows the replicas to exit because they are removed. */
    public void expectExits(List<Integer> replicaIds) {
        leavingIds.addAll(replicaIds);
    }

    /** Reports every replica that has exited by itself. */
    public void checkExitStatuses() {
        monitor.listReplicaIds().forEach(this::checkExitStatus);
    }

    @Override
    public void close() {
        monitor.close();
        processes.close();
    }

    private void checkExitStatus(int replicaId) {
        ReplicaProcess replica = processes.getReplica(replicaId);
        replica.getUnexpectedExitStatus().stream()
                .filter(_ -> !leavingIds.contains(replicaId)
                        || !replica.readLogTail().contains("replicaId=" + replicaId + " was removed"))
                .forEach(exitStatus -> findings.reportViolation(
                        Promise.NO_CRASH,
                        "replica %d exited with status=%d:%n%s"
                                .formatted(replicaId, exitStatus, replica.readLogTail())));
    }

    private static String formatWorkerCount(int replicaId) {
        return Integer.toString((replicaId - 1) % 7 + 1);
    }

    private Path getCopyDirectory(int replicaId) {
        return processes.getDirectory().resolve("copy-of-replica-" + replicaId);
    }
}
