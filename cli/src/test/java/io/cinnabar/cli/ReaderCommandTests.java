package io.cinnabar.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cinnabar.cli.server.StartCommand;
import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.client.admin.ReaderAdministrator;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.localcluster.EmbeddedCluster;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.wire.Frame;
import io.cinnabar.protocol.wire.FrameType;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.server.AbstractServer;
import io.cinnabar.server.ReaderServer;
import io.cinnabar.server.config.ClusterFormatter;
import io.cinnabar.server.config.ReaderDirectories;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A cluster of three with TLS, in this process. */
class ReaderCommandTests {
    @TempDir
    Path directory;

    private final List<ReplicaAddress> addresses = EmbeddedCluster.findFreeAddresses(5);
    private final List<AbstractServer> servers = new ArrayList<>();
    private CinnabarClient client;

    @BeforeEach
    void startCluster() throws IOException {
        ClusterFormatter.format(directory, addresses.subList(0, 3), true);
        for (int replicaId = 1; replicaId <= 3; replicaId++) {
            servers.add(parseStart("replica-" + replicaId).startServer());
        }
        client = CinnabarClient.connect(ClientSettings.load(directory.resolve("client.properties")).toBuilder()
                .requestTimeout(Duration.ofSeconds(60))
                .build());
        SoldSeats.sell(client, 0, 5);
    }

    @AfterEach
    void stopCluster() {
        client.close();
        servers.forEach(AbstractServer::close);
    }

    @Test
    void aReaderWritesADeletedFileAgain() throws IOException {
        addReader(3);
        Path identity = directory.resolve("reader-1/data/identity");

        Files.delete(identity);

        await().atMost(Duration.ofMinutes(1)).until(() -> Files.exists(identity));
    }

    @Test
    void aTokenCheckThatCannotNameReadersIsRefusedOnceThereIsOne() throws IOException {
        assertThat(sendFormerTokenCheck()).isEqualTo(FrameType.TOKEN_CHECK);

        addReader(3);

        await().atMost(Duration.ofMinutes(1)).until(() -> sendFormerTokenCheck() == FrameType.ERROR);
    }

    /** Sends the request of release 0.2.0, and returns the type of the response. */
    private FrameType sendFormerTokenCheck() throws IOException {
        byte[] payload =
                new ByteWriter().writeString("0".repeat(64)).writeBoolean(true).finish();
        SslContext tls = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(directory.resolve("ca.pem").toFile())
                .build();
        try (Socket socket = ((JdkSslContext) tls).context().getSocketFactory().createSocket()) {
            socket.connect(addresses.getFirst().resolveClientAddress());
            ByteWriter frame = new ByteWriter().writeInt(payload.length).writeEnum(FrameType.TOKEN_CHECK);
            socket.getOutputStream().write(frame.writeInt(0).writeBytes(payload).finish());
            return new ByteReader(socket.getInputStream().readNBytes(Frame.HEADER_BYTES), Integer.BYTES, 1)
                    .readEnum(FrameType.values());
        }
    }

    @Test
    void addedReaderAnswersUntilItIsRemoved() throws IOException {
        ReaderServer reader = addReader(3);
        int readerId = ReaderIds.toMemberId(1);
        SoldSeats.sell(client, 5, 10);

        SoldSeats.assertSoldExactly(client, 10);
        assertThat(client.submitTo(readerId, new Query.GetBooking(new BookingId(7, 9), SoldSeats.getDeparture(9)))
                        .join()
                        .isAccepted())
                .isTrue();
        assertThat(runOnCluster("status", "--wait", "--readers", "1")
                        .assertExitCode(0)
                        .out())
                .contains("reader-1", "1 of 1 readers serve");
        assertThat(runOnCluster("member", "list", "--json").getText("/members/3/role"))
                .isEqualTo("reader");

        Invocation.run("member", "remove", directory.toString(), "reader-1").assertExitCode(0);

        assertThat(reader.getRemoval()).succeedsWithin(Duration.ofSeconds(60));
        assertThatThrownBy(() -> client.submitTo(readerId, new Query.GetDeparture(SoldSeats.getDeparture(0)))
                        .join())
                .hasCauseInstanceOf(CinnabarException.class);
        assertThat(runOnCluster("member", "list").out()).doesNotContain("reader-1");
        SoldSeats.assertSoldExactly(client, 10);
        assertThat(runAdd(addresses.get(4)).assertExitCode(0).out()).contains("reader-2");
    }

    @Test
    void revocationWaitsForAReaderThatTheDirectoryDoesNotList() throws IOException {
        addReader(3);
        Files.delete(directory.resolve(ReaderDirectories.FILE_NAME));

        Invocation incomplete = Invocation.run("token", "revoke", directory.toString(), "read", "--timeout", "2s")
                .assertExitCode(1);
        Files.copy(
                directory.resolve("authority/tokens"),
                directory.resolve("reader-1/security/tokens"),
                StandardCopyOption.REPLACE_EXISTING);

        assertThat(incomplete.err()).contains("reader-1 at " + addresses.get(3) + " still accepts it");
        Invocation.run("token", "revoke", directory.toString(), "read").assertExitCode(0);
    }

    @Test
    void statusIsPrintedWhileOnlyAReaderHasADigest() throws IOException {
        addReader(3);
        runOnCluster("checkpoint").assertExitCode(0);
        await().atMost(Duration.ofMinutes(1))
                .until(() -> !new ReaderAdministrator(client)
                        .getStatuses()
                        .getFirst()
                        .status()
                        .digests()
                        .isEmpty());
        servers.subList(0, 3).forEach(AbstractServer::close);
        Files.writeString(
                directory.resolve("client.properties"), "addresses=" + addresses.get(3), StandardOpenOption.APPEND);

        assertThat(runOnCluster("status").assertExitCode(1).out()).contains("reader-1");
    }

    @Test
    void invalidChangesAreRefused() {
        assertThat(runAdd(addresses.get(1)).assertExitCode(1).err()).contains("overlap");
        assertThat(Invocation.run("member", "remove", directory.toString(), "reader-7")
                        .assertExitCode(1)
                        .err())
                .contains("reader-7 was never added");
        assertThat(directory.resolve("reader-1")).doesNotExist();
        runOnCluster("status", "--wait", "--readers", "1", "--timeout", "1s").assertExitCode(1);
    }

    @Test
    void readerRefusesAPeerProxy() {
        runAdd(addresses.get(3)).assertExitCode(0);
        StartCommand command = CommandLine.populateCommand(
                new StartCommand(), directory.resolve("reader-1").toString(), "--peer-proxy=1=" + addresses.get(4));

        assertThatThrownBy(command::startReader).hasMessageContaining("excludes standby, replica-id and peer-proxy");
    }

    private ReaderServer addReader(int addressIndex) throws IOException {
        runAdd(addresses.get(addressIndex)).assertExitCode(0);
        ReaderServer reader = parseStart("reader-1").startReader();
        servers.add(reader);
        new ReaderAdministrator(client).requireReady(1, Duration.ofSeconds(60));
        return reader;
    }

    private Invocation runAdd(ReplicaAddress address) {
        return Invocation.run("member", "add", directory.toString(), "--reader", "--address", address.toString());
    }

    private Invocation runOnCluster(String... arguments) {
        return Invocation.run(Stream.concat(
                        Stream.of(arguments),
                        Stream.of(
                                "--client",
                                directory.resolve("client.properties").toString()))
                .toArray(String[]::new));
    }

    private StartCommand parseStart(String name) {
        return CommandLine.populateCommand(
                new StartCommand(), directory.resolve(name).toString(), "--workers", "1");
    }
}
