package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.cluster.Membership;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogPoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A seeded, single-threaded cluster that advances in steps of 1 ms and checks safety after each step. */
final class TestCluster {
    static final long START_WALL_MILLIS = 1_800_000_000_000L;
    private static final int MAX_REPLICA_COUNT = 30;
    private static final int TIMEOUT_MILLIS = 20_000;

    record Packet(int from, int to, Membership membership, RaftMessage message) {}

    private record Delivery(long dueMillis, long sequence, Consumer<Raft> event) {}

    final int formattedCount;
    final RaftSettings settings;
    final SplittableRandom random;
    final TestHistory history;
    final List<TestReplica> replicas = new ArrayList<>();

    long nowMillis;
    int delayMillis = 1;
    int jitterMillis;
    double lossRate;
    double duplicationRate;
    /** The share of packets that are delayed by up to 3 s. */
    double longDelayRate;

    /** The chance per step that a replica with a gap receives a snapshot. */
    double gapCloseRate;

    int pullCount;
    int snapshotCount;

    private final List<PriorityQueue<Delivery>> inboxes = new ArrayList<>();
    private final List<Packet> heldPackets = new ArrayList<>();
    private Predicate<Packet> holdFilter = _ -> false;
    private boolean[][] isBlocked;
    private long deliveryCount;
    private long proposalCount;

    TestCluster(int replicaCount) {
        this(replicaCount, 1, RaftSettings.DEFAULT);
    }

    TestCluster(int replicaCount, long seed, RaftSettings settings) {
        this.settings = settings;
        formattedCount = replicaCount;
        random = new SplittableRandom(seed);
        history = new TestHistory();
        for (int id = 1; id <= replicaCount; id++) {
            createReplica();
        }
        heal();
        replicas.forEach(TestReplica::start);
    }

    private TestReplica createReplica() {
        replicas.add(new TestReplica(this, replicas.size() + 1, formattedCount));
        inboxes.add(new PriorityQueue<>(
                Comparator.comparingLong(Delivery::dueMillis).thenComparingLong(Delivery::sequence)));
        return replicas.getLast();
    }

    /** Starts a replica with the next id and an empty disk. It is no member yet. */
    TestReplica addReplica() {
        TestReplica replica = createReplica();
        restart(replica, new TestDisk());
        return replica;
    }

    void send(int from, int to, RaftMessage message) {
        Packet packet = new Packet(
                from,
                to,
                replicas.get(from - 1).raft.getMembership(),
                RaftMessageCodec.decode(RaftMessageCodec.encode(message)));
        if (holdFilter.test(packet)) {
            heldPackets.add(packet);
        } else if (!isBlocked[from][to] && random.nextDouble() >= lossRate) {
            do {
                int extraMillis = random.nextInt(random.nextDouble() < longDelayRate ? 3_000 : jitterMillis + 1);
                deliver(packet, delayMillis + extraMillis);
            } while (random.nextDouble() < duplicationRate);
        }
    }

    /** Keeps the packets that match {@code filter} until {@link #deliverHeld}. Replaces the previous filter. */
    void hold(Predicate<Packet> filter) {
        holdFilter = filter;
    }

    boolean isHeld(Predicate<Packet> filter) {
        return heldPackets.stream().anyMatch(filter);
    }

    /** Delivers the held packets that match {@code filter} in the next step, across any partition. */
    void deliverHeld(Predicate<Packet> filter) {
        heldPackets.stream().filter(filter).forEach(packet -> deliver(packet, 0));
        heldPackets.removeIf(filter);
    }

    void block(TestReplica from, TestReplica to) {
        isBlocked[from.id][to.id] = true;
    }

    /** Cuts {@code side} off from the other replicas, in addition to the links that are already blocked. */
    void isolate(List<TestReplica> side) {
        for (TestReplica inside : side) {
            for (TestReplica outside : getOthers(side)) {
                block(inside, outside);
                block(outside, inside);
            }
        }
    }

    void heal() {
        isBlocked = new boolean[MAX_REPLICA_COUNT + 1][MAX_REPLICA_COUNT + 1];
    }

    /** Stops a replica and closes its connections. */
    void kill(TestReplica victim) {
        victim.losePower();
        notifyPeers(victim, raft -> raft.onPeerDisconnected(victim.id));
    }

    void restart(TestReplica replica, TestDisk disk) {
        kill(replica);
        replica.disk = disk;
        replica.start();
        notifyPeers(replica, raft -> raft.onPeerConnected(replica.id));
    }

    private void notifyPeers(TestReplica replica, Consumer<Raft> event) {
        getReachablePeers(replica).forEach(peer -> schedule(peer.id, delayMillis, event));
    }

    private void schedule(int replicaId, long afterMillis, Consumer<Raft> event) {
        inboxes.get(replicaId - 1).add(new Delivery(nowMillis + afterMillis, deliveryCount++, event));
    }

    private void deliver(Packet packet, long afterMillis) {
        schedule(packet.to(), afterMillis, raft -> {
            if (raft.observeMembership(packet.from(), packet.membership())) {
                raft.receive(packet.from(), packet.message());
            }
        });
    }

    void restart(TestReplica replica) {
        restart(replica, replica.disk);
    }

    /** Runs {@code force-vote} on {@code disk}, with the wall clock of {@code replica}. */
    TestDisk forceVoting(TestReplica replica, TestDisk disk) {
        long wallMillis = START_WALL_MILLIS + nowMillis + replica.wallOffsetMillis;
        disk.metadata = RaftMetadata.forceVoting(disk.metadata, formattedCount, wallMillis);
        return disk;
    }

    List<TestReplica> getOthers(List<TestReplica> excluded) {
        return replicas.stream().filter(replica -> !excluded.contains(replica)).toList();
    }

    private List<TestReplica> getReachablePeers(TestReplica replica) {
        return getOthers(List.of(replica)).stream()
                .filter(peer -> peer.isRunning() && !isBlocked[replica.id][peer.id] && !isBlocked[peer.id][replica.id])
                .toList();
    }

    /** Returns the running leader with the highest term, or null. */
    TestReplica getLeader() {
        return replicas.stream()
                .filter(replica -> replica.isRunning() && replica.raft.getRole() == Role.LEADER)
                .max(Comparator.comparingLong(replica -> replica.raft.getTerm()))
                .orElse(null);
    }

    /** Waits until every running replica is confirmed and follows one leader, and returns that leader. */
    TestReplica waitUntilStable() {
        runUntil(() -> getLeader() != null
                && replicas.stream()
                        .filter(TestReplica::isRunning)
                        .allMatch(replica -> replica.isConfirmed() && replica.raft.getLeaderId() == getLeader().id));
        return getLeader();
    }

    long propose(TestReplica replica) {
        return replica.raft.propose(
                EntryType.COMMANDS, new ByteWriter().writeLong(++proposalCount).finish());
    }

    /** Proposes an entry on {@code leader}, waits until it has applied the entry, and returns its index. */
    long commit(TestReplica leader) {
        long term = leader.raft.getTerm();
        long index = propose(leader);
        assertThat(index).isNotEqualTo(Raft.REFUSED);
        runUntil(() -> leader.appliedIndex >= index);
        assertThat(history.getEntry(index).term()).isEqualTo(term);
        return index;
    }

    /** Returns the milliseconds until {@code condition} holds. */
    long runUntil(BooleanSupplier condition) {
        long startMillis = nowMillis;
        while (!condition.getAsBoolean()) {
            if (nowMillis - startMillis > TIMEOUT_MILLIS) {
                throw new AssertionError("condition is false after %d ms: %s".formatted(TIMEOUT_MILLIS, describe()));
            }
            step();
        }
        return nowMillis - startMillis;
    }

    void run(int durationMillis) {
        for (int elapsed = 0; elapsed < durationMillis; elapsed++) {
            step();
        }
    }

    void step() {
        nowMillis++;
        for (TestReplica replica : replicas) {
            PriorityQueue<Delivery> inbox = inboxes.get(replica.id - 1);
            if (replica.isPaused) {
                continue;
            }
            if (replica.isRunning()) {
                replica.raft.tick(
                        (nowMillis + replica.monotonicOffsetMillis) * 1_000_000,
                        START_WALL_MILLIS + nowMillis + replica.wallOffsetMillis);
                replica.completeWrites();
            }
            while (!inbox.isEmpty() && inbox.element().dueMillis() <= nowMillis) {
                Delivery delivery = inbox.remove();
                if (replica.isRunning()) {
                    delivery.event().accept(replica.raft);
                }
            }
            if (replica.isRunning()) {
                replica.flushAndApply();
                pullIfBehind(replica);
                if (replica.raft.hasGap() && random.nextDouble() < gapCloseRate) {
                    closeGap(replica);
                }
            }
        }
    }

    /** Stands in for the recovery module: fetches committed entries or a snapshot from any reachable peer. */
    private void pullIfBehind(TestReplica replica) {
        Raft raft = replica.raft;
        raft.setCatchingUp(replica.isCatchingUp || (raft.isBehindLeaderTail() && !replica.isSkipDelayed));
        if (!raft.isBehindLeaderTail() || !replica.isPullEnabled || random.nextInt(4) != 0) {
            return;
        }
        List<TestReplica> sources = getReachablePeers(replica).stream()
                .filter(peer -> peer.appliedIndex > raft.getCommitIndex())
                .filter(peer -> peer.raft.getGapIndex() <= raft.getCommitIndex())
                .toList();
        if (sources.isEmpty()) {
            return;
        }
        TestReplica source = sources.get(random.nextInt(sources.size()));
        if (random.nextInt(8) == 0 && raft.isMetadataDurable() && !source.raft.hasGap()) {
            installSnapshot(replica, source);
        } else {
            pullCount++;
            long throughIndex = Math.min(source.appliedIndex, raft.getCommitIndex() + 1 + random.nextInt(30));
            raft.appendCommitted(source.raft.getTerm(), history.getEntries(raft.getCommitIndex(), throughIndex));
            replica.flushAndApply();
        }
    }

    private void closeGap(TestReplica replica) {
        getReachablePeers(replica).stream()
                .filter(peer -> !peer.raft.hasGap() && peer.appliedIndex >= replica.raft.getGapIndex())
                .findFirst()
                .ifPresent(source -> installSnapshot(replica, source));
    }

    void installSnapshot(TestReplica replica, TestReplica source) {
        snapshotCount++;
        LogPoint point = TestDisk.toPoint(history.getEntry(source.appliedIndex));
        replica.disk.checkpoint = point;
        replica.raft.installSnapshot(source.raft.getTerm(), point);
        replica.appliedIndex = point.index();
    }

    private List<String> describe() {
        return replicas.stream()
                .map(replica -> replica.raft)
                .map(raft -> raft == null
                        ? "down"
                        : "%s %s %s term=%d gapIndex=%d commitIndex=%d lastIndex=%d"
                                .formatted(
                                        raft.getRole(),
                                        raft.getVotingState(),
                                        raft.getMembership(),
                                        raft.getTerm(),
                                        raft.getGapIndex(),
                                        raft.getCommitIndex(),
                                        raft.getLastIndex()))
                .toList();
    }
}
