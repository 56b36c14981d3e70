package io.cinnabar.reader;

import io.cinnabar.cluster.CurrentLineage;
import io.cinnabar.cluster.PeerMessageType;
import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.cluster.Site;
import io.cinnabar.cluster.Topology;
import io.cinnabar.protocol.wire.ReaderIds;
import io.cinnabar.recovery.message.MessageCodec;
import io.cinnabar.replica.status.ReaderState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;

/**
 * Presents a few members to a reader's recovery as its peers. Voters are the majority of them, so they decide the digest
 * of a transfer, while readers supply the bytes as long as they keep the schedule. Confined to the core thread.
 */
final class SourceSlots implements PeerTransport {
    /** The reader's own id in its recovery. The slots have the following ids. */
    static final int OWN_ID = 1;

    static final int NO_SLOT = 0;

    private static final int SLOT_COUNT = 5;
    private static final int MAX_READER_COUNT = 2;

    /** The leader is a source only while there are fewer followers. */
    private static final int MIN_VOTER_COUNT = 3;

    /** Recovery asks the peers of its own site first. */
    private static final Site PREFERRED = new Site("preferred", Site.LAST_RANK);

    private static final Site OTHER = new Site("other", Site.LAST_RANK);

    private final int readerId;
    private final ReaderLinks links;
    private final Topology topology = new Topology(OWN_ID, 1 + SLOT_COUNT, PREFERRED);

    /** Is replaced as a whole, because network threads read it. */
    private volatile Map<Integer, Integer> slotIdsByMemberId = Map.of();

    SourceSlots(int readerId, ReaderLinks links) {
        this.readerId = readerId;
        this.links = links;
    }

    Topology getTopology() {
        return topology;
    }

    /** Returns {@link #NO_SLOT} for a member that is no source. Thread-safe. */
    int findSlotId(int memberId) {
        return slotIdsByMemberId.getOrDefault(memberId, NO_SLOT);
    }

    /**
     * Replaces the sources that can no longer serve, and fills the free slots.
     *
     * @param isRejoining keeps the other sources, which may hold a lease
     * @param releaseListener receives each slot that loses its member
     */
    void assignSlots(ClusterView view, boolean isRejoining, IntConsumer releaseListener) {
        List<ClusterView.Candidate> chosen = chooseSources(view, isRejoining);
        Map<Integer, Integer> slotIds = new TreeMap<>(slotIdsByMemberId);
        slotIds.entrySet().removeIf(slot -> {
            boolean isReleased = chosen.stream().noneMatch(source -> source.id() == slot.getKey());
            if (isReleased) {
                releaseListener.accept(slot.getValue());
            }
            return isReleased;
        });

        boolean hasLocalReader =
                chosen.stream().anyMatch(source -> source.isLocal() && ReaderIds.isReader(source.id()));
        for (ClusterView.Candidate source : chosen) {
            int slotId = slotIds.computeIfAbsent(
                    source.id(),
                    _ -> topology.streamPeerIds()
                            .filter(id -> !slotIds.containsValue(id))
                            .findFirst()
                            .orElseThrow());
            boolean isPreferred =
                    source.isLocal() && !source.isLeader() && ReaderIds.isReader(source.id()) == hasLocalReader;
            topology.setSite(slotId, isPreferred ? PREFERRED : OTHER);
        }
        slotIdsByMemberId = slotIds;
    }

    private List<ClusterView.Candidate> chooseSources(ClusterView view, boolean isRejoining) {
        Comparator<ClusterView.Candidate> assignedFirst =
                Comparator.comparing(source -> isRejoining && findSlotId(source.id()) == NO_SLOT);
        List<ClusterView.Candidate> readers = view.listReaders(ReaderState::isComplete);
        Collections.rotate(readers, readerId * MAX_READER_COUNT);
        readers.sort(assignedFirst.thenComparing(reader -> !reader.isLocal()));
        List<ClusterView.Candidate> voters = view.listVoters();
        voters.sort(assignedFirst);

        List<ClusterView.Candidate> chosen =
                new ArrayList<>(readers.subList(0, Math.min(readers.size(), MAX_READER_COUNT)));
        for (int index = 0; index < voters.size() && chosen.size() < SLOT_COUNT; index++) {
            if (!voters.get(index).isLeader() || index < MIN_VOTER_COUNT) {
                chosen.add(voters.get(index));
            }
        }
        return chosen;
    }

    /** Drops all but the messages of recovery: no voter may hear of a reader's digests or memory. */
    @Override
    public void setLineage(CurrentLineage lineage) {
        links.setLineage(lineage);
    }

    @Override
    public void sendControl(int slotId, byte[] message) {
        if (message[0] == PeerMessageType.RECOVERY.ordinal()) {
            sendBulk(slotId, 0, ReaderLinks.removeMessageType(message));
        }
    }

    /** A reader's recovery sends only requests, which are small. */
    @Override
    public void sendBulk(int slotId, int streamIndex, byte[] message) {
        slotIdsByMemberId.forEach((memberId, assignedId) -> {
            if (assignedId == slotId) {
                links.send(memberId, new ReaderMessage.SourceRequest(MessageCodec.decode(message)));
            }
        });
    }
}
