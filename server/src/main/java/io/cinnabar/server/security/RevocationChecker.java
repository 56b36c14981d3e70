package io.cinnabar.server.security;

import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.protocol.wire.Frame;
import io.cinnabar.protocol.wire.FrameType;
import io.cinnabar.protocol.wire.MemberList;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.protocol.wire.ReaderList;
import io.cinnabar.server.config.ClusterFile;
import io.cinnabar.server.config.Generations;
import io.cinnabar.server.config.ReaderDirectories;
import io.cinnabar.transport.security.TokenEntry;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.SocketFactory;

/** Asks every replica whether it still accepts a token. That needs no token, since the last one may be the revoked one. */
public final class RevocationChecker {
    private static final int SOCKET_TIMEOUT_MILLIS = 5000;
    private static final long POLL_INTERVAL_MILLIS = 100;
    private static final int RESPONSE_BYTES = 3 + Long.BYTES;

    private final Path clusterDirectory;
    private final ClusterConfiguration cluster;
    private final SocketFactory sockets;

    /** Those of the cluster directory, and those that any replica has named. */
    private final Map<Integer, ReplicaAddress> readersById;

    public RevocationChecker(Path clusterDirectory, ClusterConfiguration cluster) throws IOException {
        this.clusterDirectory = clusterDirectory;
        this.cluster = cluster;
        readersById = ReaderDirectories.listReaders(clusterDirectory);
        sockets = AuthoritySockets.createFactory(clusterDirectory);
    }

    /** Returns, by replica id, why each replica has not confirmed within {@code timeout} that it refuses {@code tokens}. */
    public Map<Integer, String> waitUntilRefused(List<TokenEntry> tokens, Duration timeout)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Map<Integer, String> problems = new TreeMap<>();
        for (int replicaId : cluster.getReplicaIds().toArray()) {
            problems.put(replicaId, "");
        }
        Set<Integer> askedReaderIds = new HashSet<>();
        while (true) {
            readersById.keySet().stream().filter(askedReaderIds::add).forEach(readerId -> problems.put(readerId, ""));
            for (int replicaId : new ArrayList<>(problems.keySet())) {
                try {
                    findProblem(replicaId, tokens)
                            .ifPresentOrElse(
                                    problem -> problems.put(replicaId, problem), () -> problems.remove(replicaId));
                } catch (IOException | MalformedMessageException failure) {
                    problems.put(replicaId, "did not answer: " + failure);
                }
            }
            if (askedReaderIds.containsAll(readersById.keySet())
                    && (problems.isEmpty() || System.nanoTime() - deadlineNanos >= 0)) {
                return problems;
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    public ReplicaAddress getAddress(int memberId) {
        ReplicaAddress address = readersById.get(memberId);
        return address == null ? cluster.getAddress(memberId) : address;
    }

    private Optional<String> findProblem(int replicaId, List<TokenEntry> tokens) throws IOException {
        try (Socket socket = sockets.createSocket()) {
            socket.connect(getAddress(replicaId).resolveClientAddress(), SOCKET_TIMEOUT_MILLIS);
            socket.setSoTimeout(SOCKET_TIMEOUT_MILLIS);
            for (TokenEntry token : tokens) {
                Optional<String> problem = checkResponse(replicaId, sendTokenCheck(socket, token));
                if (problem.isPresent()) {
                    return problem;
                }
            }
            return Optional.empty();
        }
    }

    /** A refusal counts only from the latest machine of {@code replicaId}, and only if no replica is left unasked. */
    private Optional<String> checkResponse(int replicaId, ByteReader response) throws IOException {
        int respondingId = response.readUnsignedByte();
        boolean isAccepted = response.readBoolean();
        int replicaCount = response.readUnsignedByte();
        long generation = response.readLong();
        Set<Integer> knownIds = IntStream.rangeClosed(1, replicaCount).boxed().collect(Collectors.toSet());
        // The response of release 0.2.0 ends here.
        if (response.getRemaining() > 0) {
            respondingId = response.readInt();
            ReaderList readers = ReaderList.decode(response.readSizedBytes());
            if (!ReaderIds.isReader(respondingId)) {
                readers.readers()
                        .forEach(reader -> readersById.put(reader.id(), ReplicaAddress.parse(reader.address())));
            }
            knownIds =
                    MemberList.decode(response.readSizedBytes()).addressesById().keySet();
        }
        if (ReaderIds.isReader(replicaId)) {
            return respondingId != replicaId
                    ? Optional.of("is " + ReaderIds.formatName(respondingId))
                    : Optional.of("still accepts it").filter(_ -> isAccepted);
        }
        // The directory may list more, since a replica knows a new one only once that has connected.
        if (respondingId != replicaId || !knownIds.stream().allMatch(cluster.getReplicaIds()::contains)) {
            return Optional.of(
                    "is replica %d of %d, with replicaIds=%s; list each of them, in the order of the ids, in %s"
                            .formatted(
                                    respondingId, replicaCount, knownIds, clusterDirectory.resolve(ClusterFile.NAME)));
        }
        if (generation < Generations.readLatest(clusterDirectory, replicaId)) {
            return Optional.of(("has a successor that has not started; give that the tokens file and start it,"
                            + " or delete it and set generation=%d in %s")
                    .formatted(generation, Generations.resolveFile(clusterDirectory, replicaId)));
        }
        return isAccepted ? Optional.of("still accepts it") : Optional.empty();
    }

    private static ByteReader sendTokenCheck(Socket socket, TokenEntry token) throws IOException {
        byte[] payload = new ByteWriter()
                .writeString(token.hash())
                .writeBoolean(true)
                .writeBoolean(true)
                .finish();
        ByteWriter request = new ByteWriter()
                .writeInt(payload.length)
                .writeEnum(FrameType.TOKEN_CHECK)
                .writeInt(0);
        socket.getOutputStream().write(request.writeBytes(payload).finish());
        ByteReader header = new ByteReader(socket.getInputStream().readNBytes(Frame.HEADER_BYTES));
        int length = header.readInt();
        FrameType type = header.readEnum(FrameType.values());
        if (length < RESPONSE_BYTES || length > Frame.MAX_REQUEST_BYTES || type != FrameType.TOKEN_CHECK) {
            throw new IOException("expected the TOKEN_CHECK frame of release 0.2 or later, but type=%s and length=%d"
                    .formatted(type, length));
        }
        return new ByteReader(socket.getInputStream().readNBytes(length));
    }
}
