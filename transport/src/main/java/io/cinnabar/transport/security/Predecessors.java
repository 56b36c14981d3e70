package io.cinnabar.transport.security;

import io.cinnabar.client.SettingsFiles;
import io.cinnabar.client.transport.Transport;
import io.cinnabar.cluster.ReplicaAddress;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Retires the replicas of a cluster whose CA a restored one has kept. The restored cluster's certificates name the former
 * ids, and a replica that sees its own in a handshake with a peer stops. This class makes such handshakes with the former
 * addresses.
 */
public final class Predecessors implements AutoCloseable {
    /** In a replica's security directory, with one address on each line. */
    private static final String FILE_NAME = "former-addresses";

    private static final long DIAL_INTERVAL_MILLIS = 1000;

    private final EventLoop eventLoop = Transport.createSharedEventLoop("predecessors");
    private final Function<Channel, SslHandler> handlerFactory;

    /** Dials {@code addresses} until it is closed, with the replica's own certificate. */
    Predecessors(List<ReplicaAddress> addresses, Function<Channel, SslHandler> handlerFactory) {
        this.handlerFactory = handlerFactory;
        addresses.forEach(this::scheduleHandshake);
    }

    /** Returns the URI by which a certificate's alternative names say that its cluster has replaced {@code clusterId}. */
    public static String formatName(UUID clusterId) {
        return "urn:cinnabar:replaces:" + clusterId;
    }

    static boolean isReplacedBy(UUID clusterId, X509Certificate certificate) throws CertificateParsingException {
        Collection<List<?>> names = certificate.getSubjectAlternativeNames();
        return names != null
                && names.stream().anyMatch(name -> formatName(clusterId).equals(name.get(1)));
    }

    public static void writeAddresses(Path securityDirectory, Collection<ReplicaAddress> addresses) throws IOException {
        PrivateFiles.writeFile(
                securityDirectory.resolve(FILE_NAME),
                addresses.stream().map(address -> address + "\n").collect(Collectors.joining()));
    }

    public static List<ReplicaAddress> readAddresses(Path securityDirectory) throws IOException {
        Path file = securityDirectory.resolve(FILE_NAME);
        try {
            return Files.notExists(file)
                    ? List.of()
                    : SettingsFiles.readText(file)
                            .lines()
                            .filter(line -> !line.isBlank())
                            .map(ReplicaAddress::parse)
                            .toList();
        } catch (IllegalArgumentException invalid) {
            throw new IOException("file=%s: %s".formatted(file, invalid.getMessage()), invalid);
        }
    }

    @Override
    public void close() {
        Transport.shutDown(eventLoop);
    }

    private void scheduleHandshake(ReplicaAddress address) {
        if (!eventLoop.isShuttingDown()) {
            var _ = eventLoop.schedule(
                    () -> Transport.resolve(address.getPeerAddress(), eventLoop, resolved -> {
                        resolved.forEach(this::startHandshake);
                        scheduleHandshake(address);
                    }),
                    DIAL_INTERVAL_MILLIS,
                    TimeUnit.MILLISECONDS);
        }
    }

    /** Every outcome is expected, since another program may have the address now. */
    private void startHandshake(InetSocketAddress address) {
        var _ = Transport.connect(address, eventLoop, new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                SslHandler handler = handlerFactory.apply(channel);
                channel.pipeline().addLast(handler, new ChannelInboundHandlerAdapter() {
                    @Override
                    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                        var _ = context.close();
                    }
                });
                // Closing at once could reset the connection before the peer has read the certificate.
                var _ = handler.handshakeFuture()
                        .addListener(_ ->
                                eventLoop.schedule(() -> channel.close(), DIAL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS));
            }
        });
    }
}
