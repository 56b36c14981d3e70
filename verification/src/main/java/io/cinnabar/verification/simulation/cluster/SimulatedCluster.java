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
    static final int MAX_ENDPOINT_COUNT = 20;

    private final SimulationContext context;
    private final List<SimulatedMachine> machines = new ArrayList<>();

    /** By endpoint id minus 1: every machine that was ever added, and then the duplicate if there is one. */
    private final List<SimulatedMachine> endpoints = new ArrayList<>();

    private final SimulatedNetwork network;
    private final GapChecker gaps;
    private final int formattedCount;
    private final VersionRange release;
    private int toleratedFaultCount;
    private final UUID clusterId;
    private final List<SimulatedReader> readers = new ArrayList<>();
    private @Nullable ReaderNetwork readerNetwork;

    public SimulatedCluster(SimulationContext context, int replicaCount, Supplier<MachineProfile> profiles) {
        this(context, replicaCount, profiles, SoftwareVersion.FORMAT_VERSIONS);
    }

    public SimulatedCluster(
            SimulationContext context, int replicaCount, Supplier<MachineProfile> profiles, VersionRange release) {
        this.context = context;
        this.release = release;
        formattedCount = replicaCount;
        toleratedFaultCount = replicaCount / 2;
        network = new SimulatedNetwork(context, endpoints, MAX_ENDPOINT_COUNT);
        gaps = new GapChecker(context, machines);
        context.oracle().setCommitListener(entry -> DurabilityChecker.checkEntry(machines, gaps, entry));
        clusterId = new UUID(context.random().nextLong(), context.random().nextLong());
        for (int replicaId = 1; replicaId <= replicaCount; replicaId++) {
            addMachine(profiles.get());
        }
    }

    public boolean canAddMachines(int count) {
        return endpoints.size() + count <= MAX_ENDPOINT_COUNT;
    }

    /** Adds a machine with the next id. Unless it is one of the formatted cluster, its disk is empty. */
    public SimulatedMachine addMachine(MachineProfile profile) {
        int replicaId = endpoints.size() + 1;
        DirectoryIdentity identity = new DirectoryIdentity(clusterId, replicaId, formattedCount);
        SimulatedMachine machine = new SimulatedMachine(context, network, gaps, identity, replicaId, profile, release);
        if (readerNetwork != null) {
            machine.enableReaders(readerNetwork, () -> getVoterAddresses(machine));
        }
        machines.add(machine);
        endpoints.add(machine);
        return machine;
    }

    /** Stops a machine that is no member for ever. */
    public void retireMachine(SimulatedMachine machine) {
        machine.retire();
        machines.remove(machine);
    }

    /** Returns whether some of {@code group} are a quorum of the newest membership among them. */
    static boolean canElectLeader(List<SimulatedMachine> group) {
        return group.stream()
                .map(SimulatedMachine::getMembership)
                .anyMatch(newest -> newest.isQuorum(id -> group.stream()
                        .anyMatch(machine -> machine.getId() == id
                                && !machine.getMembership().isNewerThan(newest))));
    }

    /** Includes the retired machines, and not the duplicate. */
    public List<SimulatedMachine> listAllMachines() {
        return endpoints.stream()
                .filter(machine -> machine.getId() == machine.getEndpointId())
                .toList();
    }

    /**
     * Adds one further machine with the replica id of {@code original} and an empty disk. Its decisions are checked
     * against the oracle, but it is not among {@link #getMachines}.
     */
    public SimulatedMachine addDuplicate(SimulatedMachine original) {
        SimulatedMachine duplicate = original.createDuplicate(new GapChecker(context, List.of()), machines.size() + 1);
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
        machines.forEach(machine -> machine.enableReaders(links, () -> getVoterAddresses(machine)));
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
        return getVoterAddresses(machines.getFirst());
    }

    private static Map<Integer, ReplicaAddress> getVoterAddresses(SimulatedMachine observer) {
        return observer.getMembership().getMembers().toList().stream()
                .collect(Collectors.toMap(id -> id, ReaderNetwork::getAddress));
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

    /** Returns the size of the largest minority, of every set of voters that a machine may still have. */
    public int getToleratedFaultCount() {
        return toleratedFaultCount;
    }

    public void setToleratedFaultCount(int count) {
        toleratedFaultCount = count;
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
