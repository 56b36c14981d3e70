package io.cinnabar.verification.faults.injection;

import io.cinnabar.localcluster.SiteNetwork;
import io.cinnabar.protocol.Hashes;
import io.cinnabar.verification.faults.history.Findings;
import io.cinnabar.verification.faults.workload.CheckedLoad;
import io.cinnabar.verification.faults.workload.Polling;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;

/** Injects the faults of a whole site, in turn. Sales must go on, and the leader must return to the preferred site. */
public final class SiteFaults {
    private enum Fault {
        KILL_SITE,
        ISOLATE_SITE,
        ERASE_SITE,
        CUT_SITES_APART,
        PAUSE_SITE
    }

    private static final int MAX_FAULT_MILLIS = 4000;

    private final FaultCluster cluster;
    private final SiteNetwork sites;
    private final CheckedLoad load;
    private final Findings findings;
    private final Random random;
    private int faultCount;

    public SiteFaults(FaultCluster cluster, SiteNetwork sites, CheckedLoad load, long seed, Findings findings) {
        this.cluster = cluster;
        this.sites = sites;
        this.load = load;
        this.findings = findings;
        random = new Random(Hashes.mixBits(~seed));
    }

    /** Returns once the cluster has recovered. Two times in three the fault hits the preferred site. */
    public void injectNextFault() {
        Fault fault = Fault.values()[faultCount++ % Fault.values().length];
        findings.incrementCounter("fault_" + fault.name().toLowerCase(Locale.ROOT));
        List<String> names = new ArrayList<>(SiteNetwork.SITE_NAMES);
        if (random.nextBoolean()) {
            Collections.shuffle(names, random);
        }
        List<Integer> victims = sites.listReplicaIds(names.getFirst());
        switch (fault) {
            case KILL_SITE -> cluster.killReplicas(victims);
            case ISOLATE_SITE -> cluster.isolateReplicas(victims);
            case ERASE_SITE -> victims.forEach(cluster::eraseData);
            case CUT_SITES_APART -> cluster.separateReplicas(victims, sites.listReplicaIds(names.get(1)));
            case PAUSE_SITE -> cluster.pauseReplicas(victims);
        }
        load.waitForAcknowledgement();
        Polling.sleepMillis(random.nextInt(MAX_FAULT_MILLIS));
        cluster.recoverAll();
        load.waitForAcknowledgement();
        if (faultCount == 1) {
            waitForLeaderReturn();
        }
    }

    /** Later faults follow a return closely, which rightly lengthens the delay of the next. */
    private void waitForLeaderReturn() {
        cluster.getMonitor()
                .waitForStatus(
                        1,
                        "follows a leader in the preferred site",
                        status -> sites.listReplicaIds(SiteNetwork.HOME_SITE).contains(status.leaderId()));
    }
}
