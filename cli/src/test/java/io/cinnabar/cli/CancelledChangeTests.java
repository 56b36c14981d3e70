package io.cinnabar.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.cli.server.StartCommand;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.client.admin.ClusterAdministrator;
import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.localcluster.EmbeddedCluster;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.wire.ClientHello;
import io.cinnabar.protocol.wire.Frame;
import io.cinnabar.protocol.wire.FrameType;
import io.cinnabar.protocol.wire.Welcome;
import io.cinnabar.server.AbstractServer;
import io.cinnabar.server.config.ClusterFormatter;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import picocli.CommandLine;

/** A cluster of three in this process, after a {@code member cancel} that ended before it updated the directory. */
class CancelledChangeTests {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    Path directory;

    private final List<ReplicaAddress> addresses = EmbeddedCluster.findFreeAddresses(6);
    private final List<AbstractServer> servers = new ArrayList<>();
    private Membership membership;

    @BeforeEach
    void cancelChange() throws Exception {
        ClusterFormatter.format(directory, addresses.subList(0, 3), false);
        for (int replicaId = 1; replicaId <= 3; replicaId++) {
            servers.add(parseStart("replica-" + replicaId).startServer());
        }
        ClientSettings settings = ClientSettings.load(directory.resolve("client.properties")).toBuilder()
                .requestTimeout(TIMEOUT)
                .build();
        try (CinnabarClient client = CinnabarClient.connect(settings)) {
            SoldSeats.sell(client, 0, 1);
            Invocation.run("member", "add", directory.toString(), formatAddress(3), formatAddress(4))
                    .assertExitCode(0);
            ClusterAdministrator administrator = new ClusterAdministrator(client, TIMEOUT);
            administrator.requestVoters(
                    Membership.fromStatus(administrator.readMembership()).getChangeCount(), List.of(1, 2, 3));
            membership = Membership.fromStatus(administrator.waitForStableMembership());
        }
    }

    @AfterEach
    void stopCluster() {
        servers.forEach(AbstractServer::close);
    }

    @Test
    @ExpectedToFail(value = "cancelChange refuses every phase but LEARNING", withExceptions = AssertionError.class)
    void interruptedCancellationCanBeRepeated() {
        Invocation.run("member", "cancel", directory.toString()).assertExitCode(0);
    }

    /** A client ignores a list of voters with a lower change count than it has seen. */
    @Test
    @ExpectedToFail(value = "a reader announces the voters with changeCount=0", withExceptions = AssertionError.class)
    void readerAnnouncesTheChangeCountOfItsVoters() throws IOException {
        Invocation.run("member", "add", directory.toString(), "--reader", formatAddress(5))
                .assertExitCode(0);
        servers.add(parseStart("reader-1").startReader());
        Invocation.run(
                        "status",
                        "--wait",
                        "--readers=1",
                        "--client",
                        directory.resolve("client.properties").toString())
                .assertExitCode(0);

        assertThat(readWelcome(addresses.get(5)).members().changeCount()).isEqualTo(membership.getChangeCount());
    }

    private static Welcome readWelcome(ReplicaAddress address) throws IOException {
        byte[] hello = new ClientHello(ClientHello.ANY_CLUSTER, "").encode();
        try (Socket socket = new Socket()) {
            socket.connect(address.resolveClientAddress());
            socket.setSoTimeout((int) TIMEOUT.toMillis());
            ByteWriter frame = new ByteWriter().writeInt(hello.length).writeEnum(FrameType.HELLO);
            socket.getOutputStream().write(frame.writeInt(0).writeBytes(hello).finish());
            int length = new ByteReader(socket.getInputStream().readNBytes(Frame.HEADER_BYTES)).readInt();
            return Welcome.decode(socket.getInputStream().readNBytes(length));
        }
    }

    private String formatAddress(int index) {
        return "--address=" + addresses.get(index);
    }

    private StartCommand parseStart(String name) {
        return CommandLine.populateCommand(
                new StartCommand(), directory.resolve(name).toString(), "--workers", "1");
    }
}
