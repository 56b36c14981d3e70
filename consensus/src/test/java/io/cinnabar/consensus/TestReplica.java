package io.cinnabar.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.cluster.Membership;
import io.cinnabar.consensus.RaftMessage.AppendResponse;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.SkipPoint;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A {@link Raft} with a disk whose writes take time and are lost in a crash. */
final class TestReplica implements RaftOutput {
    static final long READ_FAILED = -1;

    private record Write(long dueMillis, Runnable action) {}

    final int id;
    final Map<Long, Long> readResults = new HashMap<>();
    TestDisk disk = new TestDisk();
    Raft raft;
    /** With a gap, the entries through this index are only checked: there is no state to apply them to. */
    long appliedIndex;

    long wallOffsetMillis;
    long monotonicOffsetMillis;
    int syncMillis = 1;

    /** Added to every sync. A metadata write takes two. */
    int minSyncMillis;

    boolean isPaused;
    boolean isCatchingUp;
    boolean isPullEnabled = true;
    boolean isSkipEnabled;

    /** Neither skips nor reports that it pulls, like a replica that still waits for its peers' statuses. */
    boolean isSkipDelayed;

    boolean isLogStalled;

    private final TestCluster cluster;
    private final ArrayDeque<Write> logWrites = new ArrayDeque<>();
    private final ArrayDeque<Write> metadataWrites = new ArrayDeque<>();
    private final Map<Long, Long> commitIndexAtRead = new HashMap<>();
    private long lastReadId;
    private byte[] decodedBytes;
    private RaftMetadata decodedMetadata;

    TestReplica(TestCluster cluster, int id, int replicaCount) {
        this.cluster = cluster;
        this.id = id;
        disk.metadata = RaftMetadata.createFormatted(replicaCount);
    }

    boolean isRunning() {
        return raft != null && !isPaused;
    }

    boolean isConfirmed() {
        return raft != null && raft.getVotingState() == VotingState.CONFIRMED && raft.isMetadataDurable();
    }

    Membership readStoredMembership() {
        return decodeMetadata().membership;
    }

    /** The checks after each step would otherwise spend their time on decoding. */
    private RaftMetadata decodeMetadata() {
        if (decodedBytes != disk.metadata) {
            decodedBytes = disk.metadata;
            decodedMetadata = RaftMetadata.decode(disk.metadata, cluster.formattedCount);
        }
        return decodedMetadata;
    }

    void start() {
        RestartState state = disk.createRestartState();
        raft = new Raft(cluster.settings, id, cluster.formattedCount, cluster.random.nextLong(), state, this, id);
        appliedIndex = state.baseIndex();
        if (appliedIndex > 0) {
            assertThat(state.baseTerm())
                    .isEqualTo(cluster.history.getEntry(appliedIndex).term());
        }
    }

    void losePower() {
        raft = null;
        isPaused = false;
        logWrites.clear();
        metadataWrites.clear();
        commitIndexAtRead.clear();
    }

    long requestRead() {
        commitIndexAtRead.put(++lastReadId, cluster.history.getCommitIndex());
        raft.requestReadIndex(lastReadId);
        return lastReadId;
    }

    int getPendingReadCount() {
        return commitIndexAtRead.size();
    }

    void completeWrites() {
        for (ArrayDeque<Write> writes : isLogStalled ? List.of(metadataWrites) : List.of(logWrites, metadataWrites)) {
            while (!writes.isEmpty() && writes.getFirst().dueMillis() <= cluster.nowMillis) {
                writes.removeFirst().action().run();
            }
        }
    }

    void flushAndApply() {
        if (isSkipEnabled && !isSkipDelayed && raft.trySkip()) {
            cluster.history.recordSkip(this, cluster.replicas);
            appliedIndex = raft.getGapIndex();
        }
        raft.onCheckpointSynced(disk.checkpoint.index());
        VotingState previousState = raft.getVotingState();
        raft.flush();
        if (raft.hasGap()) {
            assertThat(raft.getVotingState())
                    .as("no replica is released while it has a gap")
                    .isEqualTo(previousState);
        }
        cluster.history.checkLeader(this);
        for (; appliedIndex < raft.getCommitIndex(); appliedIndex++) {
            LogEntry cached = raft.getEntry(appliedIndex + 1);
            cluster.history.checkCommitted(cached != null ? cached : disk.getEntry(appliedIndex + 1), raft);
        }
        cluster.history.checkSkipPoint(raft);
        raft.releaseEntries(appliedIndex);
    }

    private void scheduleWrite(ArrayDeque<Write> writes, Runnable action) {
        long minMillis = (writes == metadataWrites ? 2L : 1L) * minSyncMillis;
        writes.add(new Write(cluster.nowMillis + 1 + minMillis + cluster.random.nextInt(syncMillis), action));
    }

    @Override
    public void send(int to, RaftMessage message) {
        assertThat(message.term() <= decodeMetadata().term)
                .as("the term of a message is durable")
                .isTrue();
        if (message instanceof AppendResponse response && response.term() == raft.getTerm()) {
            assertThat(response.matchIndex() <= Math.max(disk.getLastIndex(), disk.checkpoint.index()))
                    .as("an acknowledged index is durable")
                    .isTrue();
        }
        assertThat(raft.getMembership())
                .as("the membership of a message is durable")
                .isEqualTo(readStoredMembership());
        cluster.send(id, to, message);
    }

    @Override
    public void appendToLog(long sequence, List<LogEntry> entries, long commitIndex) {
        for (LogEntry entry : entries) {
            scheduleWrite(logWrites, () -> {
                disk.append(entry, commitIndex);
                cluster.history.recordSync(id, entry);
            });
        }
        logWrites.add(new Write(0, () -> raft.onLogSynced(sequence)));
    }

    @Override
    public void resetLog(long sequence, long index, long term) {
        scheduleWrite(logWrites, () -> {
            disk.resetLog(index, term);
            raft.onLogSynced(sequence);
        });
    }

    @Override
    public void skipLog(long sequence, SkipPoint point) {
        assertThat(decodeMetadata().term)
                .as("the leader's term is durable before a skip")
                .isEqualTo(raft.getTerm());
        scheduleWrite(logWrites, () -> {
            disk.skipLog(point);
            raft.onLogSynced(sequence);
        });
    }

    @Override
    public void closeLogGap() {
        scheduleWrite(logWrites, () -> disk.closeGap());
    }

    @Override
    public void saveMetadata(long sequence, byte[] metadata) {
        scheduleWrite(metadataWrites, () -> {
            disk.writeMetadata(metadata);
            raft.onMetadataSynced(sequence);
        });
    }

    @Override
    public void onReadIndex(long readId, long index) {
        assertThat(index).as("read index of replica %d", id).isGreaterThanOrEqualTo(commitIndexAtRead.remove(readId));
        readResults.put(readId, index);
    }

    @Override
    public void onReadIndexFailed(long readId) {
        assertThat(commitIndexAtRead.remove(readId)).isNotNull();
        readResults.put(readId, READ_FAILED);
    }
}
