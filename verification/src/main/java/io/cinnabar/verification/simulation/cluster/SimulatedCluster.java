package io.cinnabar.verification.simulation.cluster;

import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.cluster.Site;
import io.cinnabar.cluster.SiteLayout;
import io.cinnabar.protocol.SoftwareVersion;
import io.cinnabar.protocol.VersionRange;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The formatted machines of one cluster and their network. No replica runs until it is started. */
public final class SimulatedCluster implements AutoCloseable {
    private final SimulationContext context;
    private final List<SimulatedMachine> machines = new ArrayList<>();

    /** The machines, and then the duplicate if there is one. */
    private final List<SimulatedMachine> endpoints = new ArrayList<>();

    private final SimulatedNetwork network;
    private final GapChecker gaps;
    private final UUID clusterId;
    private final List<SimulatedReader> readers = new ArrayList<>();
    private @Nullable ReaderNetwork readerNetwork;

    public SimulatedCluster(SimulationContext context, int replicaCount, Supplier<MachineProfile> profiles) {
        this(context, replicaCount, profiles, SoftwareVersion.FORMAT_VERSIONS);
    }

    public SimulatedCluster(
            SimulationContext context, int replicaCount, Supplier<MachineProfile> profiles, VersionRange release) {
        this.context = context;
        network = new SimulatedNetwork(context, endpoints, replicaCount + 1);
        gaps = new GapChecker(context, machines, replicaCount);
        context.oracle().setCommitListener(entry -> DurabilityChecker.checkEntry(machines, gaps, entry));
        clusterId = new UUID(context.random().nextLong(), context.random().nextLong());
        for (int replicaId = 1; replicaId <= replicaCount; replicaId++) {
            DirectoryIdentity identity = new DirectoryIdentity(clusterId, replicaId, replicaCount);
            machines.add(new SimulatedMachine(context, network, gaps, identity, replicaId, profiles.get(), release));
        }
        endpoints.addAll(machines);
    }

    /**
     * Adds one further machine with the replica id of {@code original} and an empty disk. Its decisions are checked
     * against the oracle, but it is not among {@link #getMachines}.
     */
    public SimulatedMachine addDuplicate(SimulatedMachine original) {
        SimulatedMachine duplicate =
                original.createDuplicate(new GapChecker(context, List.of(), machines.size()), machines.size() + 1);
        endpoints.add(duplicate);
        return duplicate;
    }

    /** Gives each replica one of three sites at random, so a site may hold a majority. It precedes the first start. */
    public void drawSites() {
        List<String> siteNames = List.of("a", "b", "c");
        List<Long> distanceNanos = siteNames.stream()
                .map(_ -> context.drawLogUniform(EventQueue.MILLISECOND / 10, 10 * EventQueue.MILLISECOND))
                .toList();
        SiteLayout layout = new SiteLayout(
                machines.stream().map(_ -> context.drawElement(siteNames)).toList(),
                siteNames.subList(0, context.random().nextInt(siteNames.size())));
        network.setSites(layout, name -> distanceNanos.get(siteNames.indexOf(name)));
    }

    /** Makes the voters serve readers. It precedes the first start. */
    public void enableReaders() {
        ReaderNetwork links = new ReaderNetwork(context);
        readerNetwork = links;
        machines.forEach(machine -> machine.enableReaders(links, this::getVoterAddresses));
    }

    /** Adds a reader with an empty disk, in the site of a random voter. */
    public SimulatedReader addReader(MachineProfile profile) {
        Site site = network.getSite(context.drawElement(machines).getId());
        readers.add(new SimulatedReader(this, clusterId, ReaderIds.toMemberId(readers.size() + 1), site, profile));
        return readers.getLast();
    }

    public ReaderNetwork getReaderNetwork() {
        return Objects.requireNonNull(readerNetwork, "readers are not enabled");
    }

    Map<Integer, ReplicaAddress> getVoterAddresses() {
        return machines.stream()
                .collect(Collectors.toMap(
                        SimulatedMachine::getId, machine -> ReaderNetwork.getAddress(machine.getId())));
    }

    public SimulationContext getContext() {
        return context;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public GapChecker getGaps() {
        return gaps;
    }

    public List<SimulatedMachine> getMachines() {
        return Collections.unmodifiableList(machines);
    }

    public List<SimulatedMachine> listMachines(Predicate<SimulatedMachine> filter) {
        return machines.stream().filter(filter).toList();
    }

    /** Returns the size of the largest minority. */
    public int getToleratedFaultCount() {
        return machines.size() / 2;
    }

    /** Returns the running replica that considers itself the leader of the highest term. */
    public @Nullable SimulatedMachine findLeader() {
        return machines.stream()
                .filter(machine -> machine.isRunning() && machine.getStatus().role() == ReplicaStatus.Role.LEADER)
                .max(Comparator.comparingLong(machine -> machine.getStatus().term()))
                .orElse(null);
    }

    /** Describes every replica, for the message of a violation. */
    public String describeReplicas() {
        return machines.stream()
                .map(machine -> "\n  "
                        + (machine.isRunning() ? machine.getStatus() : "replica %d is down".formatted(machine.getId())))
                .collect(Collectors.joining());
    }

    /** Frees the native memory of the replicas and of the oracle. */
    @Override
    public void close() {
        readers.forEach(SimulatedReader::kill);
        endpoints.forEach(SimulatedMachine::kill);
        context.oracle().close();
    }
}
