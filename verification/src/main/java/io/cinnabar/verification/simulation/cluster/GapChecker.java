package io.cinnabar.verification.simulation.cluster;

import io.cinnabar.storage.SkipPoint;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.check.Invariant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Follows the skip points and gaps of all replicas, and checks that the skipped entries remain on enough disks. */
public final class GapChecker {
    private final SimulationContext context;
    private final List<SimulatedMachine> machines;

    /** By replica id; 0 without a gap. An entry stays when its process ends. */
    private final long[] gapIndexes = new long[SimulatedCluster.MAX_ENDPOINT_COUNT + 1];

    private SkipPoint highestSkipPoint = SkipPoint.NONE;
    private Predicate<SimulatedMachine> dataLossFilter =
            machine -> machine.getChecker().hasHadDataFault();
    private Consumer<SimulatedMachine> skipListener = _ -> {};

    GapChecker(SimulationContext context, List<SimulatedMachine> machines) {
        this.context = context;
        this.machines = machines;
    }

    /** Sets which replicas have lost data and not recovered. By default, every one that ever had a data fault. */
    public void setDataLossFilter(Predicate<SimulatedMachine> filter) {
        dataLossFilter = filter;
    }

    /** Sets what receives each replica that has just skipped, before the skip is durable. */
    public void setSkipListener(Consumer<SimulatedMachine> listener) {
        skipListener = listener;
    }

    public boolean hasGap(SimulatedMachine machine) {
        return gapIndexes[machine.getId()] > 0;
    }

    public boolean hasGapBeside(SimulatedMachine machine) {
        return machines.stream().anyMatch(other -> !other.equals(machine) && hasGap(other));
    }

    /** Checks that every majority of intact replicas has one without a gap that holds the highest skip point. */
    public void checkPrefixHolders() {
        List<SimulatedMachine> lacking = machines.stream()
                .filter(machine -> !dataLossFilter.test(machine) && !holdsPrefix(SyncedLog.read(machine)))
                .toList();
        if (SimulatedCluster.canElectLeader(lacking)) {
            throw Invariant.SKIPPED_PREFIX_IS_STORED.createViolation(
                    "replicaIds=%s are an intact majority, and none holds all entries through %s",
                    lacking.stream().map(SimulatedMachine::getId).toList(), highestSkipPoint);
        }
    }

    void checkPrefixHoldersBesideGaps() {
        if (machines.stream().anyMatch(this::hasGap)) {
            checkPrefixHolders();
        }
    }

    void observeStart(SimulatedMachine machine, long gapIndex) {
        if (gapIndex > 0) {
            context.counters().increment(Counter.RESTARTS_WITH_GAP);
        }
        if (Math.max(gapIndex, machine.getStatus().commitIndex()) < gapIndexes[machine.getId()]
                && !machine.getChecker().hasHadDataFault()) {
            context.counters().increment(Counter.SKIPS_UNDONE_BY_CRASH);
        }
        gapIndexes[machine.getId()] = gapIndex;
    }

    /** Called after every task of a running replica. */
    void observeStep(SimulatedMachine machine, long gapIndex, SkipPoint skipPoint) {
        if (skipPoint.index() > highestSkipPoint.index()) {
            highestSkipPoint = skipPoint;
        }
        long previousIndex = gapIndexes[machine.getId()];
        gapIndexes[machine.getId()] = gapIndex;
        if (gapIndex > previousIndex) {
            handleSkip(machine, previousIndex > 0);
        } else if (gapIndex < previousIndex) {
            handleClosedGap(machine);
        }
    }

    private void handleSkip(SimulatedMachine machine, boolean isRepeated) {
        context.trace("replica %d: skip to index=%d", machine.getId(), gapIndexes[machine.getId()]);
        context.counters().increment(Counter.SKIPS);
        context.counters().add(Counter.REPEATED_SKIPS, isRepeated ? 1 : 0);
        context.counters().add(Counter.CONCURRENT_GAPS, hasGapBeside(machine) ? 1 : 0);
        context.counters().add(Counter.SKIPS_AFTER_DATA_LOSS, dataLossFilter.test(machine) ? 1 : 0);
        checkPrefixHolders();
        skipListener.accept(machine);
    }

    private void handleClosedGap(SimulatedMachine machine) {
        context.trace("replica %d: the gap is closed", machine.getId());
        context.counters().increment(Counter.CLOSED_GAPS);
        if (!dataLossFilter.test(machine) && SyncedLog.read(machine).hasGap()) {
            throw Invariant.SKIPPED_PREFIX_IS_STORED.createViolation(
                    "replicaId=%d reports no gap, but its disk has one", machine.getId());
        }
    }

    private boolean holdsPrefix(SyncedLog log) {
        return !log.hasGap()
                && (highestSkipPoint.index() == 0 || log.holdsEntry(highestSkipPoint.index(), highestSkipPoint.term()));
    }
}
