package io.cinnabar.replica.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cinnabar.cluster.ClusterVersion;
import io.cinnabar.cluster.CurrentMembership;
import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.cluster.Site;
import io.cinnabar.cluster.Topology;
import io.cinnabar.consensus.Raft;
import io.cinnabar.consensus.RaftMessage;
import io.cinnabar.consensus.RaftMessage.AppendRequest;
import io.cinnabar.consensus.RaftMetadata;
import io.cinnabar.consensus.RaftOutput;
import io.cinnabar.consensus.RaftSettings;
import io.cinnabar.consensus.RestartState;
import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.SweepEntry;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.VersionRange;
import io.cinnabar.recovery.message.SnapshotMarker;
import io.cinnabar.replica.ReplicaEnvironment;
import io.cinnabar.replica.payload.PayloadDistributor;
import io.cinnabar.replica.payload.PayloadResolver;
import io.cinnabar.replica.payload.Proposal;
import io.cinnabar.replica.payload.SharedProposal;
import io.cinnabar.server.fuzz.Samples;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.SkipPoint;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProposalRouterTests implements PeerTransport {
    private static final int LEADER_ID = 1;
    private static final int ORIGIN_ID = 2;
    private static final int REPLICA_COUNT = 5;

    private final List<Integer> receiverIds = new ArrayList<>();
    private PeerMessageType lastMessageType;
    private ClusterVersion version =
            new ClusterVersion(new VersionRange(FormatVersion.CURRENT, FormatVersion.CURRENT), _ -> {});

    @Test
    void largePayloadGoesToTheLeaderAndToTheRecipientsOnly() {
        PayloadResolver payloads = createResolver(ORIGIN_ID);
        payloads.getRecipients()
                .updateRecipients(
                        CurrentMembership.createInitial(ORIGIN_ID, REPLICA_COUNT),
                        peerId -> peerId == LEADER_ID || peerId == 4);
        byte[] payload =
                Arrays.copyOf(new CommandBatch.Builder().build(7, 1), RequestSettings.DEFAULT.sharedPayloadBytes());

        createRouter(createFollower(), ORIGIN_ID, REPLICA_COUNT, payloads).propose(EntryType.COMMANDS, payload);

        assertThat(receiverIds).containsExactly(LEADER_ID, 3, 5);
    }

    @Test
    void overduePayloadGoesToTheLeaderOnTheControlConnection() {
        byte[] payload =
                Arrays.copyOf(new CommandBatch.Builder().build(7, 1), RequestSettings.DEFAULT.sharedPayloadBytes());

        createRouter(createFollower(), ORIGIN_ID, REPLICA_COUNT, createResolver(ORIGIN_ID))
                .proposeDirectly(payload);

        assertThat(receiverIds).containsExactly(LEADER_ID);
        assertThat(lastMessageType).isEqualTo(PeerMessageType.PROPOSAL);
    }

    @Test
    void leaderDropsAResentPayloadOnlyWhileItsFirstCopyIsQueued() {
        Raft raft = createSingleLeader();
        ProposalRouter router = createRouter(raft, LEADER_ID, 1, createResolver(LEADER_ID));
        long startIndex = raft.getLastIndex();

        for (int sequence : List.of(1, 2, 1, 1)) {
            router.propose(EntryType.COMMANDS, new CommandBatch.Builder().build(7, sequence));
        }
        router.flush(0);
        assertThat(raft.getLastIndex()).isEqualTo(startIndex + 2);

        router.propose(EntryType.COMMANDS, new CommandBatch.Builder().build(7, 1));
        router.flush(0);
        assertThat(raft.getLastIndex()).isEqualTo(startIndex + 3);
    }

    @Test
    void leaderDropsAMarkerOnlyWhileAnEqualOneIsQueued() {
        Raft raft = createSingleLeader();
        ProposalRouter router = createRouter(raft, LEADER_ID, 1, createResolver(LEADER_ID));

        for (int round = 0; round < 2; round++) {
            long startIndex = raft.getLastIndex();
            for (int sessionId : List.of(1, 2, 1, 1)) {
                router.propose(EntryType.SNAPSHOT, new SnapshotMarker(ORIGIN_ID, sessionId).encode());
                router.propose(EntryType.CHECKPOINT, new byte[0]);
                router.propose(EntryType.DIGEST, new byte[0]);
            }
            router.flush(0);
            assertThat(raft.getLastIndex()).isEqualTo(startIndex + 4);
        }
    }

    @Test
    void originResendsOnlyThePayloadsThatItsLogLacks() {
        Raft raft = createSingleLeader();
        ProposalRouter router = createRouter(raft, LEADER_ID, 1, createResolver(LEADER_ID));
        CommandPipeline commands = new CommandPipeline(7, RequestSettings.DEFAULT, router, new LatencyMonitor());
        long resendNanos = RequestSettings.DEFAULT.resendNanos() + 1;
        long startIndex = raft.getLastIndex();
        commands.add(new RequestBatch(true, Samples.encodeOperation(Samples.BUY), 1, null));
        commands.flush(0);
        router.flush(0);

        commands.tick(resendNanos);
        router.flush(resendNanos);
        assertThat(raft.getLastIndex()).isEqualTo(startIndex + 1);

        // The state has passed the entry without executing it, as after a transfer.
        commands.claimEntry(new LogEntry(startIndex + 1, 1, 0, EntryType.TIME, new byte[0]), () -> 0);
        commands.tick(2 * resendNanos);
        router.flush(2 * resendNanos);
        assertThat(raft.getLastIndex()).isEqualTo(startIndex + 2);
    }

    @Test
    void leaderDropsEntriesOfThePreviousVersionAndTheOriginSendsItsCommandsAgain() {
        int previousVersion = FormatVersion.CURRENT - 1;
        version = new ClusterVersion(new VersionRange(previousVersion, FormatVersion.CURRENT), _ -> {});
        Raft raft = createSingleLeader();
        ProposalRouter router = createRouter(raft, LEADER_ID, 1, createResolver(LEADER_ID));
        CommandPipeline commands = new CommandPipeline(7, RequestSettings.DEFAULT, router, new LatencyMonitor());
        long startIndex = raft.getLastIndex();
        commands.add(new RequestBatch(true, Samples.encodeOperation(Samples.BUY), 1, null));
        commands.flush(0);
        router.propose(EntryType.SWEEP, SweepEntry.encode(5, previousVersion));

        version.raiseTo(FormatVersion.CURRENT);
        commands.flush(0);
        router.flush(0);

        assertThat(raft.getLastIndex()).isEqualTo(startIndex + 1);
        assertThat(router.hasQueuedSweep()).isFalse();
        LogEntry entry = raft.getEntry(startIndex + 1);
        assertThat(CommandBatch.getFormatVersion(entry.payload())).isEqualTo(FormatVersion.CURRENT);
        assertThat(commands.claimEntry(entry, () -> 0)).isNotNull();
    }

    @Test
    void sharedPayloadsThatWaitForTheCoreThreadAreBounded() {
        ProposalRouter router = createRouter(createFollower(), ORIGIN_ID, REPLICA_COUNT, createResolver(ORIGIN_ID));
        ByteWriter envelope = new ByteWriter();
        int offset = Envelope.begin(envelope, 1);
        Envelope.writeKey(envelope, 1, 1);
        Envelope.writeCommandFields(envelope, offset, 1, 1, 1);
        Envelope.end(envelope.writeBytes(new byte[1 << 17]), offset);
        CommandBatch.Builder builder = new CommandBatch.Builder();
        builder.add(envelope.getArray(), 0, envelope.getLength(), 1);
        byte[] payload = builder.build(7, 1);
        Proposal proposal = new Proposal(3, 1, 7, 1, EntryType.COMMANDS, payload);
        byte[] message = Bytes.concatenate(new SharedProposal(1, 0, 1 << 4, proposal).encodeHeader(), payload);
        Supplier<Runnable> decoder =
                () -> router.decodeSharedProposal(3, new ByteReader(message, 1, message.length - 1));

        Stream.generate(decoder).limit(1000).toList().forEach(Runnable::run);
        int relayedCount = receiverIds.size();
        decoder.get().run();

        assertThat(relayedCount).isBetween(500, 512);
        assertThat(receiverIds).hasSize(relayedCount + 1);
    }

    @Test
    void leaderAppendsEachProposalOnceInAnyOrderOfArrival() {
        Raft raft = createSingleLeader();
        ProposalRouter router = createRouter(raft, LEADER_ID, 1, createResolver(LEADER_ID));
        long startIndex = raft.getLastIndex();

        for (int number : List.of(3, 1, 3, 2, 1, 2 + DuplicateFilter.CAPACITY, 2)) {
            byte[] payload = new CommandBatch.Builder().build(7, number);
            Proposal proposal = new Proposal(LEADER_ID, raft.getTerm(), 7, number, EntryType.COMMANDS, payload);
            router.decodeProposal(new ByteReader(proposal.encodeHeader(new ByteWriter())
                            .writeBytes(payload)
                            .finish()))
                    .run();
            router.flush(0);
        }

        assertThat(raft.getLastIndex()).isEqualTo(startIndex + 4);
    }

    @Test
    void leaderAppendsAPeersSweepUnlessItIsMalformed() {
        Raft raft = createSingleLeader();
        ProposalRouter router = createRouter(raft, LEADER_ID, 1, createResolver(LEADER_ID));
        Function<byte[], Runnable> decoder = payload ->
                router.decodeProposal(new ByteReader(new Proposal(1, raft.getTerm(), 7, 1, EntryType.SWEEP, payload)
                        .encodeHeader(new ByteWriter())
                        .writeBytes(payload)
                        .finish()));

        decoder.apply(SweepEntry.encode(5)).run();
        router.flush(0);

        assertThat(raft.getEntry(raft.getLastIndex()))
                .extracting(LogEntry::payload)
                .isEqualTo(SweepEntry.encode(5));
        for (byte[] payload : List.of(new byte[0], new byte[] {-1, -1, 3, 0}, new byte[] {0, 0, -1, 0})) {
            assertThatExceptionOfType(MalformedMessageException.class).isThrownBy(() -> decoder.apply(payload));
        }
    }

    @Override
    public void sendControl(int peerId, byte[] message) {
        receiverIds.add(peerId);
        lastMessageType = new ByteReader(message).readEnum(PeerMessageType.values());
    }

    @Override
    public void sendBulk(int peerId, int streamIndex, byte[] message) {
        throw new AssertionError("unexpected bulk message");
    }

    private PayloadResolver createResolver(int replicaId) {
        return new PayloadResolver(
                Long.MAX_VALUE,
                this,
                new PayloadDistributor(new Topology(replicaId, REPLICA_COUNT, Site.NONE), this, () -> 0),
                (_, _) -> {});
    }

    private ProposalRouter createRouter(Raft raft, int replicaId, int replicaCount, PayloadResolver payloads) {
        DirectoryIdentity identity = new DirectoryIdentity(new UUID(1, 2), replicaId, replicaCount);
        ReplicaEnvironment environment =
                new ReplicaEnvironment(identity, Site.NONE, null, null, this, null, () -> 0, () -> 0, 0, 1, version);
        return new ProposalRouter(environment, RequestSettings.DEFAULT, raft, payloads, new LatencyMonitor());
    }

    private static Raft createFollower() {
        Raft raft = createRaft(ORIGIN_ID, REPLICA_COUNT, new MetadataRecorder());
        raft.receive(LEADER_ID, new AppendRequest(1, 1, 0, 0, 0, 0, 0, 0, SkipPoint.NONE, List.of()));
        return raft;
    }

    private static Raft createSingleLeader() {
        MetadataRecorder output = new MetadataRecorder();
        Raft raft = createRaft(LEADER_ID, 1, output);
        for (long nowMillis = 0; nowMillis < 20; nowMillis++) {
            raft.tick(nowMillis * 1_000_000, nowMillis);
            raft.flush();
            raft.onMetadataSynced(output.metadataSequence);
        }
        assertThat(raft.getLeaderId()).isEqualTo(LEADER_ID);
        return raft;
    }

    private static Raft createRaft(int replicaId, int replicaCount, RaftOutput output) {
        RestartState state = new RestartState(
                RaftMetadata.createFormatted(replicaCount), false, false, 0, 0, 0, List.of(), SkipPoint.NONE);
        return new Raft(RaftSettings.DEFAULT, replicaId, replicaCount, 1, state, output, 1);
    }

    private static final class MetadataRecorder implements RaftOutput {
        long metadataSequence;

        @Override
        public void saveMetadata(long sequence, byte[] metadata) {
            metadataSequence = sequence;
        }

        @Override
        public void send(int to, RaftMessage message) {}

        @Override
        public void appendToLog(long sequence, List<LogEntry> entries, long commitIndex) {}

        @Override
        public void resetLog(long sequence, long index, long term) {}

        @Override
        public void skipLog(long sequence, SkipPoint point) {}

        @Override
        public void closeLogGap() {}

        @Override
        public void onReadIndex(long id, long index) {}

        @Override
        public void onReadIndexFailed(long id) {}
    }
}
