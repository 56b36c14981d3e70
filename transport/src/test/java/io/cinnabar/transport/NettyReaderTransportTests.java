package io.cinnabar.transport;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.wire.ReaderHello;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.transport.security.ServerSecurity;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class NettyReaderTransportTests {
    private static final UUID CLUSTER_ID = new UUID(1, 2);
    private static final int VOTER_ID = 7;

    @TempDir
    Path directory;

    @Test
    void voterAcceptsAReaderThatNamesIt() throws IOException {
        assertHelloIsAccepted(VOTER_ID);
    }

    @Test
    @ExpectedToFail(
            value = "a voter refuses a hello for another id, and names no voters",
            withExceptions = AssertionError.class)
    void voterAcceptsAReaderThatNamesTheFormerVoterAtItsAddress() throws IOException {
        assertHelloIsAccepted(3);
    }

    private void assertHelloIsAccepted(int receiverId) throws IOException {
        ClusterConfiguration cluster =
                new ClusterConfiguration(CLUSTER_ID, List.of(new ReplicaAddress("127.0.0.1", 7100)));
        ReaderHello hello = new ReaderHello(CLUSTER_ID, ReaderIds.toMemberId(1), receiverId, ReaderLink.CONTROL_INDEX);
        try (ServerSecurity security = ServerSecurity.load(directory, cluster, VOTER_ID, 0);
                NettyReaderTransport transport = new NettyReaderTransport(CLUSTER_ID, VOTER_ID, security)) {
            assertThatCode(() -> transport.checkHello(hello, new EmbeddedChannel(), /* isDialled= */ false))
                    .doesNotThrowAnyException();
        }
    }
}
