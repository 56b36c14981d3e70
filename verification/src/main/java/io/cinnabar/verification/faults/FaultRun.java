package io.cinnabar.verification.faults;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.localcluster.LocalClusterOptions;
import io.cinnabar.localcluster.SiteNetwork;
import io.cinnabar.verification.faults.history.Findings;
import io.cinnabar.verification.faults.history.Promise;
import io.cinnabar.verification.faults.injection.FaultCluster;
import io.cinnabar.verification.faults.injection.FaultSchedule;
import io.cinnabar.verification.faults.injection.MembershipFaults;
import io.cinnabar.verification.faults.injection.ReaderFaults;
import io.cinnabar.verification.faults.injection.SiteFaults;
import io.cinnabar.verification.faults.workload.CheckedLoad;
import io.cinnabar.verification.faults.workload.ClusterMonitor;
import io.cinnabar.verification.faults.workload.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One run of checked load. It ends early at the first violation.
 *
 * @param seed decides the faults and the requests, but not the timing, so a run does not repeat exactly
 * @param eventLog receives a line for each step of a fault
 */
public record FaultRun(Duration duration, long seed, int requestsPerSecond, Consumer<String> eventLog) {
    /** Starts a cluster, and injects faults into it. */
    public Findings runOnLocalCluster(LocalClusterOptions options) throws IOException {
        Findings findings = new Findings();
        try (FaultCluster cluster =
                new FaultCluster(options.withStartArguments(FaultCluster.SMALL_LOG_ARGUMENTS), findings, eventLog)) {
            try (ArchiveCheck archive = new ArchiveCheck(
                    cluster::getClientSettings, cluster.getProcesses().getDirectory(), findings)) {
                cluster.recoverAll();
                ReaderFaults readerFaults = new ReaderFaults(cluster, seed, findings, eventLog);
                readerFaults.recoverAll();
                runLoad(
                        cluster.getClientSettings(),
                        cluster.getMonitor(),
                        findings,
                        load -> {
                            Runnable step = createFaultStep(cluster, options.sites(), load, findings);
                            return () -> {
                                readerFaults.injectNextFaults();
                                step.run();
                            };
                        },
                        readerFaults::recoverAll);
                if (findings.getViolations().isEmpty()) {
                    archive.checkRestore();
                }
            } catch (Polling.NoProgressException e) {
                reportStall(e, cluster.getMonitor(), findings);
            }
            cluster.checkExitStatuses();
        }
        return findings;
    }

    /** A change of membership, if there are spare addresses, or a fault of a whole site precedes each other fault. */
    private Runnable createFaultStep(
            FaultCluster cluster, @Nullable SiteNetwork sites, CheckedLoad load, Findings findings) {
        FaultSchedule schedule = new FaultSchedule(cluster, load, seed, findings, eventLog);
        if (!cluster.getProcesses().listSpareIds().isEmpty()) {
            MembershipFaults changes = new MembershipFaults(cluster, load, seed, findings, eventLog);
            return () -> {
                changes.injectNextChange();
                schedule.injectNextFault();
            };
        }
        if (sites == null) {
            return schedule::injectNextFault;
        }
        SiteFaults siteFaults = new SiteFaults(cluster, sites, load, seed, findings);
        return () -> {
            siteFaults.injectNextFault();
            schedule.injectNextFault();
        };
    }

    /** Checks a running cluster and injects no faults. Those of others must last under a minute and end with the run. */
    public Findings runOnRemoteCluster(ClientSettings settings) {
        Findings findings = new Findings();
        List<Integer> replicaIds;
        try (CinnabarClient client = CinnabarClient.connect(settings)) {
            replicaIds = List.copyOf(Polling.waitForResult("a replica answers", client::getMembersById)
                    .keySet());
        }
        try (ClusterMonitor monitor = new ClusterMonitor(settings, replicaIds, findings)) {
            try {
                runLoad(settings, monitor, findings, load -> () -> logStall(load), () -> {});
            } catch (Polling.NoProgressException e) {
                reportStall(e, monitor, findings);
            }
        }
        return findings;
    }

    private void runLoad(
            ClientSettings settings,
            ClusterMonitor monitor,
            Findings findings,
            Function<CheckedLoad, Runnable> stepFactory,
            Runnable faultEnder) {
        try (CheckedLoad load = new CheckedLoad(settings, monitor, requestsPerSecond, seed, findings)) {
            eventLog.accept("load started");
            Runnable step = stepFactory.apply(load);
            long startNanos = System.nanoTime();
            while (System.nanoTime() - startNanos < duration.toNanos()
                    && findings.getViolations().isEmpty()) {
                step.run();
            }
            faultEnder.run();
            eventLog.accept("audit");
            load.stopAndAudit();
        }
    }

    private void logStall(CheckedLoad load) {
        long startNanos = System.nanoTime();
        load.waitForAcknowledgement();
        long stallMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        if (stallMillis >= 200) {
            eventLog.accept("no new command was acknowledged for " + stallMillis + " ms");
        }
    }

    private static void reportStall(Polling.NoProgressException stall, ClusterMonitor monitor, Findings findings) {
        String statuses = monitor.listReplicaIds().stream()
                .map(replicaId -> "\n  "
                        + monitor.fetchStatus(replicaId)
                                .map(Object::toString)
                                .orElse("replica " + replicaId + " does not answer"))
                .collect(Collectors.joining());
        findings.reportViolation(Promise.PROGRESS, stall.getMessage() + statuses);
    }
}
