package io.cinnabar.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/**
 * Replicas with real storage, engines and recovery, on simulated time and in seeded task order. Consensus is replaced
 * by one list of committed entries, of which the leader, replica 1, pushes only a short tail.
 */
final class TestCluster implements AutoCloseable {
    static final int LEADER_ID = 1;
    static final int TAIL_LENGTH = 60;
    static final int KEY_COUNT = 300;

    private static final int CHUNK_BYTES = 1024;
    private static final int TIMEOUT_MILLIS = 90_000;

    int leaderTailLength = TAIL_LENGTH;

    final Random random;
    final RecoverySettings settings;
    final List<LogEntry> entries = new ArrayList<>();
    /** These replicas serve their log, but their lease offers are lost. */
    final Set<Integer> peersWithoutLeases = new HashSet<>();

    boolean hasLeader = true;
    int commandIntervalMillis;
    double faultProbability;
    UnaryOperator<byte[]> messageFilter = UnaryOperator.identity();
    long nowMillis;

    private final List<TestReplica> replicas = new ArrayList<>();
    private final SynchronousEngine oracle = new SynchronousEngine(new AppendingStateMachine());
    private final PriorityQueue<Packet> packets =
            new PriorityQueue<>(Comparator.comparingLong(Packet::dueMillis).thenComparingLong(Packet::sequence));
    private long packetCount;

    private record Packet(long dueMillis, long sequence, int senderId, int receiverId, byte[] message) {}

    TestCluster(long seed, int replicaCount, RouteChoice route) {
        this(seed, replicaCount, RecoverySettings.create(route, CHUNK_BYTES));
    }

    TestCluster(long seed, int replicaCount, RecoverySettings settings) {
        random = new Random(seed);
        this.settings = settings;
        for (int replicaId = 1; replicaId <= replicaCount; replicaId++) {
            replicas.add(new TestReplica(this, replicaId, replicaCount));
        }
        replicas.forEach(TestReplica::start);
        runUntil(() -> replicas.stream().noneMatch(TestReplica::isRecovering));
    }

    TestReplica get(int replicaId) {
        return replicas.get(replicaId - 1);
    }

    List<TestReplica> listRunning() {
        return replicas.stream().filter(TestReplica::isRunning).toList();
    }

    void commitEntry(EntryType type, byte[] payload) {
        entries.add(new LogEntry(entries.size() + 1, 1, nowMillis, type, payload));
    }

    /** Commits commands on skewed keys, a few of which make a segment larger than any response. */
    void commitCommands(int entryCount) {
        for (int count = 0; count < entryCount; count++) {
            commitCommand(chooseKeys());
            step();
        }
    }

    void commitCommand(long... keys) {
        int rootBytes = random.nextInt(300) == 0 ? 3 * CHUNK_BYTES : Long.BYTES + random.nextInt(40);
        int detailsLength = random.nextInt(300) == 0 ? 3 * CHUNK_BYTES : 1 + random.nextInt(30);
        commitCommand(keys, rootBytes, detailsLength);
    }

    void commitLargeSegments(int segmentCount) {
        for (int rank = 0; rank < segmentCount; rank++) {
            commitCommand(new long[] {getKey(rank)}, 3 * CHUNK_BYTES, 1);
            step();
        }
    }

    long countLogBytes(int lastEntryCount) {
        return entries.reversed().stream()
                .limit(lastEntryCount)
                .mapToLong(LogEntry::getEncodedLength)
                .sum();
    }

    /** Counts details with several references once. */
    long countLiveDetailsBytes() {
        AppendingStateMachine stateMachine = new AppendingStateMachine();
        Map<Long, Integer> lengthsById = new HashMap<>();
        for (int number = 0; number < Partition.COUNT; number++) {
            oracle.getState()
                    .getPartition(number)
                    .forEachSegment(segment -> stateMachine.listDetails(segment, lengthsById::put));
        }
        return lengthsById.values().stream().mapToLong(Integer::longValue).sum();
    }

    void commitCommand(long[] keys, int rootBytes, int detailsLength) {
        byte[] command = AppendingStateMachine.encodeCommand(keys, random.nextInt(1 << 30), rootBytes, detailsLength);
        CommandBatch.Builder batch = new CommandBatch.Builder();
        batch.add(command, 0, command.length, 1);
        commitEntry(EntryType.COMMANDS, batch.build(0, entries.size()));
        oracle.executeCommand(command, 0, nowMillis, new ByteWriter());
    }

    void takeCheckpoint() {
        commitEntry(EntryType.CHECKPOINT, new byte[0]);
        long index = entries.size();
        runUntil(() -> listRunning().stream().allMatch(replica -> replica.getCheckpointIndex() >= index));
    }

    void send(int senderId, int receiverId, byte[] message) {
        int copyCount = isFault() ? 0 : isFault() ? 2 : 1;
        for (int copy = 0; copy < copyCount; copy++) {
            byte[] content = messageFilter.apply(message.clone());
            if (isFault()) {
                content[random.nextInt(content.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            }
            long delayMillis = 1L + (isFault() ? random.nextInt(600) : 0);
            long dueMillis = get(senderId).reserveLink(content.length) + delayMillis;
            packets.add(new Packet(dueMillis, packetCount++, senderId, receiverId, content));
        }
    }

    void runFor(int millis) {
        long endMillis = nowMillis + millis;
        runUntil(() -> nowMillis >= endMillis);
    }

    void runUntil(BooleanSupplier condition) {
        long deadlineMillis = nowMillis + TIMEOUT_MILLIS;
        while (!condition.getAsBoolean()) {
            assertThat(nowMillis).as("simulated time before the condition held").isLessThan(deadlineMillis);
            if (commandIntervalMillis > 0 && nowMillis % commandIntervalMillis == 0) {
                commitCommand(chooseKeys());
            }
            step();
        }
    }

    /** Waits until every running replica follows the log, then compares its digest and details with a sequential execution's. */
    void verifyConvergence() {
        runUntil(() -> listRunning().stream().noneMatch(TestReplica::isRecovering));
        commandIntervalMillis = 0;
        runUntil(() -> listRunning().stream().allMatch(replica -> replica.hasApplied(entries.size())));
        for (TestReplica replica : listRunning()) {
            assertThat(replica.computeDigest()).isEqualTo(oracle.computeDigest());
            for (int rank = 0; rank < KEY_COUNT; rank++) {
                List<byte[]> results = replica.dispatchRead(getKey(rank));
                runUntil(() -> !results.isEmpty());
                assertThat(results.getFirst()).isEqualTo(readExpected(getKey(rank)));
            }
        }
    }

    @Override
    public void close() {
        listRunning().forEach(TestReplica::crash);
        oracle.close();
    }

    /** The keys share 32 partitions, which keeps the state small. */
    static long getKey(int rank) {
        return ((rank + 1) * 0x9E3779B97F4A7C15L) & ~0xE0L;
    }

    byte[] readExpected(long key) {
        ByteWriter result = new ByteWriter();
        oracle.executeRead(AppendingStateMachine.encodeRead(key), 0, nowMillis, result);
        return result.toByteArray();
    }

    byte[] readExpectedImage(int partitionNumber) {
        Image image = oracle.getState().getPartition(partitionNumber).getImage();
        byte[] content = new byte[image.getLength()];
        image.getBytes(0, content, 0, content.length);
        return content;
    }

    private long[] chooseKeys() {
        int rank = (int) (KEY_COUNT * Math.pow(random.nextDouble(), 2));
        return random.nextInt(10) == 0
                ? new long[] {getKey(rank), getKey((rank + 1 + random.nextInt(KEY_COUNT - 1)) % KEY_COUNT)}
                : new long[] {getKey(rank)};
    }

    private boolean isFault() {
        return random.nextDouble() < faultProbability;
    }

    private void step() {
        nowMillis++;
        while (!packets.isEmpty() && packets.peek().dueMillis() <= nowMillis) {
            Packet packet = packets.remove();
            get(packet.receiverId()).receive(packet.senderId(), packet.message());
        }
        listRunning().forEach(TestReplica::step);
    }
}
