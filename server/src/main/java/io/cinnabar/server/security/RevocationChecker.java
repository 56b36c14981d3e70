package io.cinnabar.server.security;

import io.cinnabar.client.SettingsFiles;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.wire.Frame;
import io.cinnabar.protocol.wire.FrameType;
import io.cinnabar.server.config.ClusterConfiguration;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Asks every replica whether it still accepts a token. That needs no token, since the last one may be the revoked one. */
public final class RevocationChecker {
    private static final int SOCKET_TIMEOUT_MILLIS = 5000;
    private static final long POLL_INTERVAL_MILLIS = 100;
    private static final int RESPONSE_BYTES = 2;

    private final ClusterConfiguration cluster;
    private final SocketFactory sockets;

    public RevocationChecker(Path clusterDirectory, ClusterConfiguration cluster) throws IOException {
        this.cluster = cluster;
        Path file = clusterDirectory.resolve(SecurityFiles.CA_CERTIFICATE);
        try {
            KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
            authorities.load(null, null);
            authorities.setCertificateEntry("ca", Credential.parseCertificate(SettingsFiles.readText(file)));
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(authorities);
            SSLContext context = SSLContext.getInstance("TLSv1.3");
            context.init(null, trust.getTrustManagers(), null);
            sockets = context.getSocketFactory();
        } catch (GeneralSecurityException invalid) {
            throw new IOException("cannot load file=%s: %s".formatted(file, invalid.getMessage()), invalid);
        }
    }

    /** Returns, by replica id, why each replica has not confirmed within {@code timeout} that it refuses {@code tokens}. */
    public Map<Integer, String> waitUntilRefused(List<TokenEntry> tokens, Duration timeout)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Map<Integer, String> problems = new TreeMap<>();
        for (int replicaId = 1; replicaId <= cluster.getReplicaCount(); replicaId++) {
            problems.put(replicaId, "");
        }
        while (true) {
            for (int replicaId : new ArrayList<>(problems.keySet())) {
                try {
                    if (acceptsAny(replicaId, tokens)) {
                        problems.put(replicaId, "still accepts it");
                    } else {
                        problems.remove(replicaId);
                    }
                } catch (IOException | MalformedMessageException failure) {
                    problems.put(replicaId, "did not answer: " + failure);
                }
            }
            if (problems.isEmpty() || System.nanoTime() - deadlineNanos >= 0) {
                return problems;
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    private boolean acceptsAny(int replicaId, List<TokenEntry> tokens) throws IOException {
        try (Socket socket = sockets.createSocket()) {
            socket.connect(cluster.getAddress(replicaId).resolveClientAddress(), SOCKET_TIMEOUT_MILLIS);
            socket.setSoTimeout(SOCKET_TIMEOUT_MILLIS);
            for (TokenEntry token : tokens) {
                if (acceptsToken(socket, replicaId, token)) {
                    return true;
                }
            }
            return false;
        }
    }

    private static boolean acceptsToken(Socket socket, int replicaId, TokenEntry token) throws IOException {
        byte[] payload = new ByteWriter().writeString(token.hash()).finish();
        ByteWriter request = new ByteWriter()
                .writeInt(payload.length)
                .writeEnum(FrameType.TOKEN_CHECK)
                .writeInt(0);
        socket.getOutputStream().write(request.writeBytes(payload).finish());
        ByteReader response = new ByteReader(socket.getInputStream().readNBytes(Frame.HEADER_BYTES + RESPONSE_BYTES));
        int length = response.readInt();
        FrameType type = response.readEnum(FrameType.values());
        response.readInt();
        if (length != RESPONSE_BYTES || type != FrameType.TOKEN_CHECK || response.readUnsignedByte() != replicaId) {
            throw new IOException(
                    "expected a TOKEN_CHECK frame of replicaId=%d, but type=%s".formatted(replicaId, type));
        }
        return response.readBoolean();
    }
}
