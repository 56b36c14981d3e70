package io.cinnabar.feed;

import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.cluster.Topology;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.events.EventBlock;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.protocol.events.EventRead;
import io.cinnabar.protocol.events.EventReadResult;
import io.cinnabar.protocol.events.EventReadResult.Status;
import io.cinnabar.replica.PeerMessageRouter;
import io.cinnabar.replica.ReplicaEnvironment;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Asks the connected peers in turn for what the local files lack, and answers their reads. Confined to core.
 *
 * <pre>
 * EVENT_REQUEST   i64 request id, the body of an {@link EventRead}; on the control lane
 * EVENT_RESPONSE  i64 request id, u8 {@link Absence}, the {@link FeedStart}, an {@link EventReadResult};
 *                 on a bulk lane unless it is small
 * </pre>
 */
final class PeerReads {
    /** The first result with a block, or else the status of each peer that has answered, and the kind of each absence. */
    record Outcome(
            @Nullable EventBlock block, Map<Integer, Status> failuresByPeerId, Map<Integer, Absence> absencesByPeerId) {
        int countFailures(Status status) {
            return Collections.frequency(failuresByPeerId.values(), status);
        }

        /** Returns whether the peer has executed far enough, and lacks the events. */
        boolean isAbsent(int peerId) {
            return absencesByPeerId.containsKey(peerId);
        }

        boolean isConclusivelyAbsent(int peerId) {
            return absencesByPeerId.getOrDefault(peerId, Absence.INCONCLUSIVE) != Absence.INCONCLUSIVE;
        }
    }

    private static final class Search {
        final EventRead read;
        final long timeoutNanos;
        final Consumer<Outcome> callback;
        final ArrayDeque<Integer> remainingPeerIds;
        final Map<Integer, Status> failures = new HashMap<>();
        final Map<Integer, Absence> absences = new HashMap<>();
        int peerId;
        long deadlineNanos;

        Search(EventRead read, long timeoutNanos, Collection<Integer> peerIds, Consumer<Outcome> callback) {
            this.read = read;
            this.timeoutNanos = timeoutNanos;
            this.callback = callback;
            remainingPeerIds = new ArrayDeque<>(peerIds);
        }
    }

    /** A status or a cursor must not wait behind a transfer. */
    private static final int MAX_CONTROL_BYTES = 4096;

    /** Each page costs a round trip, and delays the log's payloads on a link of 1 Gbit/s by 2 ms for each block. */
    private static final int PAGE_BLOCK_COUNT = 4;

    private static final Absence[] ABSENCES = Absence.values();

    private final FeedContext context;
    private final ReplicaEnvironment environment;

    /** The peer that last had a block is first, and one that has timed out is last. */
    private final SequencedSet<Integer> connectedPeerIds = new LinkedHashSet<>();

    /** The peers that have had no block since they last timed out. */
    private final Set<Integer> timedOutPeerIds = new HashSet<>();

    private Comparator<Integer> distanceOrder = (_, _) -> 0;

    private final Map<Long, Search> searchesByRequestId = new LinkedHashMap<>();

    /** Starts at a random value, so that a response to an earlier process matches no request. */
    private long lastRequestId;

    PeerReads(FeedContext context) {
        this.context = context;
        environment = context.environment;
        lastRequestId = environment.incarnation();
    }

    void register(PeerMessageRouter router, Topology topology, LocalReads localReads) {
        distanceOrder = topology.createDistanceOrder();
        router.addConnectionListener(connectedPeerIds::add);
        router.addDisconnectionListener(peerId -> {
            connectedPeerIds.remove(peerId);
            timedOutPeerIds.remove(peerId);
            skipPeers(search -> search.peerId == peerId);
        });
        router.registerDecoder(PeerMessageType.EVENT_REQUEST, (peerId, body) -> {
            long requestId = body.readLong();
            EventRead read = EventRead.readBody(body);
            return () -> localReads.read(
                    read,
                    PAGE_BLOCK_COUNT,
                    result -> sendResponse(peerId, requestId, context.classifyAbsence(read.cursor()), result));
        });
        router.registerDecoder(PeerMessageType.EVENT_RESPONSE, (_, body) -> {
            long requestId = body.readLong();
            Absence absence = body.readEnum(ABSENCES);
            EventCursor feedStart = EventCursor.read(body);
            EventReadResult result = EventReadResult.read(body);
            return () -> {
                context.start.advanceTo(feedStart);
                handleResponse(requestId, absence, result);
            };
        });
    }

    Collection<Integer> getConnectedPeerIds() {
        return connectedPeerIds;
    }

    /** {@code timeoutNanos} is for each peer. {@code callback} may run before this returns. */
    void read(EventRead read, long timeoutNanos, Consumer<Outcome> callback) {
        askNextPeer(new Search(read, timeoutNanos, connectedPeerIds, callback));
    }

    /** Makes the next read start at the nearest peer that has not timed out. Equal peers keep their order. */
    void sortPeersByDistance() {
        connectedPeerIds.stream()
                .sorted(Comparator.<Integer, Boolean>comparing(timedOutPeerIds::contains)
                        .thenComparing(distanceOrder))
                .toList()
                .forEach(connectedPeerIds::addLast);
    }

    void tick(long nowNanos) {
        if (!searchesByRequestId.isEmpty()) {
            skipPeers(search -> nowNanos - search.deadlineNanos > 0);
        }
    }

    private void skipPeers(Predicate<Search> filter) {
        List<Search> searches =
                searchesByRequestId.values().stream().filter(filter).toList();
        searchesByRequestId.values().removeAll(searches);
        for (Search search : searches) {
            if (connectedPeerIds.contains(search.peerId)) {
                connectedPeerIds.addLast(search.peerId);
                timedOutPeerIds.add(search.peerId);
            }
            search.failures.put(search.peerId, Status.UNAVAILABLE);
            askNextPeer(search);
        }
    }

    private void askNextPeer(Search search) {
        search.remainingPeerIds.retainAll(connectedPeerIds);
        if (search.remainingPeerIds.isEmpty()) {
            search.callback.accept(new Outcome(null, search.failures, search.absences));
            return;
        }
        search.peerId = search.remainingPeerIds.remove();
        search.deadlineNanos = environment.getNanos() + search.timeoutNanos;
        searchesByRequestId.put(++lastRequestId, search);
        ByteWriter message =
                new ByteWriter().writeEnum(PeerMessageType.EVENT_REQUEST).writeLong(lastRequestId);
        environment
                .transport()
                .sendControl(search.peerId, search.read.writeBody(message).finish());
    }

    private void handleResponse(long requestId, Absence absence, EventReadResult result) {
        Search search = searchesByRequestId.remove(requestId);
        if (search == null) {
            return;
        }
        if (!result.hasBlock()) {
            search.failures.put(search.peerId, result.status());
            if (result.status() == Status.MISSING || result.status() == Status.EXPIRED) {
                search.absences.put(search.peerId, absence);
            }
            askNextPeer(search);
            return;
        }
        if (connectedPeerIds.contains(search.peerId)) {
            connectedPeerIds.addFirst(search.peerId);
            timedOutPeerIds.remove(search.peerId);
        }
        search.callback.accept(new Outcome(result.block(), search.failures, search.absences));
    }

    private void sendResponse(int peerId, long requestId, Absence absence, EventReadResult result) {
        int blockBytes = result.block().getEncodedLength();
        ByteWriter message = new ByteWriter(4 + Long.BYTES + EventCursor.ENCODED_BYTES + blockBytes);
        boolean isBulk = blockBytes > MAX_CONTROL_BYTES;
        if (isBulk) {
            message.writeByte(PeerMessageRouter.ROUTED_BULK_MARKER);
        }
        message.writeEnum(PeerMessageType.EVENT_RESPONSE).writeLong(requestId).writeEnum(absence);
        result.write(context.start.getCursor().write(message));
        if (isBulk) {
            environment.transport().sendBulk(peerId, 0, message.finish());
        } else {
            environment.transport().sendControl(peerId, message.finish());
        }
    }
}
