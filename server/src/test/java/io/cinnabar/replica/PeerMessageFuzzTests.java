package io.cinnabar.replica;

import static io.cinnabar.server.fuzz.Fuzzer.fuzzParser;
import static io.cinnabar.server.fuzz.Samples.encodeValue;

import io.cinnabar.cluster.ClusterVersion;
import io.cinnabar.cluster.CurrentMembership;
import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.cluster.Site;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.admin.StateDigest;
import io.cinnabar.replica.payload.PathLoad;
import io.cinnabar.replica.payload.PathReport;
import io.cinnabar.replica.payload.PayloadResolver;
import io.cinnabar.replica.payload.Proposal;
import io.cinnabar.replica.request.LatencyMonitor;
import io.cinnabar.replica.request.ProposalRouter;
import io.cinnabar.replica.request.RequestSettings;
import io.cinnabar.replica.state.DigestMonitor;
import io.cinnabar.replica.status.PeerCommitMonitor;
import io.cinnabar.server.fuzz.Samples;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.metadata.DirectoryIdentity;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeerMessageFuzzTests {
    private static final ReplicaEnvironment ENVIRONMENT = new ReplicaEnvironment(
            new DirectoryIdentity(new UUID(1, 2), 1, 3),
            Site.NONE,
            null,
            new MemoryFileSystem(1),
            null,
            new ReplicaExecutors(null, null, null, null, List.of(), null),
            () -> 0,
            () -> 0,
            0,
            1,
            ClusterVersion.createUnstored());

    // Decoding uses none of the components, and the tasks for them are only counted.
    private int decodedCount;
    private final PeerMessageRouter router = new PeerMessageRouter(task -> decodedCount++);

    @BeforeEach
    void registerDecoders() {
        new ProposalRouter(ENVIRONMENT, RequestSettings.DEFAULT, null, null, new LatencyMonitor()).register(router);
        new PayloadResolver(1, null, null, null).register(router, null);
        new DigestMonitor(ENVIRONMENT, null).register(router);
        new PeerCommitMonitor(CurrentMembership.createInitial(1, 3), null).register(router);
    }

    @Test
    void mutatedProposalIsDecodedOrDropped() {
        Proposal proposal = new Proposal(2, 1, 2, 3, EntryType.COMMANDS, Samples.encodeCommandBatch());
        Consumer<ByteWriter> encoder = writer -> proposal.encodeHeader(writer).writeBytes(proposal.payload());
        fuzzMessage(PeerMessageType.PROPOSAL, encoder);
        fuzzMessage(
                PeerMessageType.SHARED_PROPOSAL,
                writer -> encoder.accept(writer.writeLong(1).writeLong(2).writeInt(8)));
    }

    @Test
    void mutatedPathReportIsDecodedOrDropped() {
        byte[] report =
                new PathReport(1, 2, 3, List.of(new PathLoad(4, 6), PathLoad.IDLE, new PathLoad(5, 7))).encode();
        fuzzMessage(PeerMessageType.PATH_REPORT, writer -> writer.writeBytes(report, 1, report.length - 1));
    }

    @Test
    void mutatedPayloadIsDecodedOrDropped() {
        fuzzMessage(PeerMessageType.PAYLOAD, writer -> writer.writeBytes(Samples.encodeCommandBatch()));
        fuzzMessage(PeerMessageType.PAYLOAD_REQUEST, writer -> writer.writeLong(1));
    }

    @Test
    void mutatedDigestsAreDecodedOrDropped() {
        fuzzMessage(PeerMessageType.DIGESTS, writer -> writer.writeList(List.of(Samples.DIGEST), StateDigest::encode));
    }

    @Test
    void mutatedCommitIndexIsDecodedOrDropped() {
        fuzzMessage(PeerMessageType.COMMIT_INDEX, writer -> writer.writeLong(1));
    }

    private void fuzzMessage(PeerMessageType type, Consumer<ByteWriter> encoder) {
        fuzzParser(
                encodeValue(encoder),
                body -> {
                    int previousCount = decodedCount;
                    router.onControlMessage(
                            2, new ByteWriter().writeEnum(type).writeBytes(body).finish());
                    if (decodedCount == previousCount) {
                        throw new DroppedException();
                    }
                },
                DroppedException.class);
    }

    private static final class DroppedException extends Exception {
        private static final long serialVersionUID = 1;
    }
}
