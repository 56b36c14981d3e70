package io.cinnabar.replica.payload;

import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.cluster.Topology;
import io.cinnabar.cluster.Topology.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Chooses the one replica of each remote site that receives a payload, and relays it within that site. A gateway stays
 * until another path is better, so that payloads keep their order. Confined to the core thread.
 */
final class SiteGateways {
    /** A gateway whose path to a replica has a longer queue does not relay to it. */
    static final long MAX_RELAY_QUEUE_NANOS = 5 * PathWindow.TARGET_QUEUE_NANOS;

    private final Topology topology;

    /** By replica id, whether it was the gateway of its site's last payload. */
    private final boolean[] wasGateway = new boolean[ReplicaSet.ID_LIMIT];

    SiteGateways(Topology topology) {
        this.topology = topology;
    }

    boolean hasSharedRemoteSite() {
        ReplicaSet members = topology.getMembership().getMembers();
        for (int rank = 1; rank < members.size(); rank++) {
            int memberId = members.getId(rank);
            for (int lowerRank = 0; lowerRank < rank; lowerRank++) {
                if (topology.isRemote(memberId) && topology.haveSameSite(memberId, members.getId(lowerRank))) {
                    return true;
                }
            }
        }
        return false;
    }

    /**
     * Returns the paths to the recipients that no gateway reaches, the gateways included.
     *
     * @param leaderId is the gateway of its site while it answers, so that no commit depends on a relay
     * @param relayMasks by replica id, receives a bit for each replica to which that gateway must relay
     */
    List<PayloadPath> selectPaths(List<PayloadPath> paths, IntPredicate isRecipient, int leaderId, int[] relayMasks) {
        List<PayloadPath> selected = new ArrayList<>(paths.size());
        for (PayloadPath path : paths) {
            if (!isRecipient.test(path.peerId)) {
                continue;
            }
            PayloadPath gateway =
                    topology.isRemote(path.peerId) ? chooseGateway(paths, isRecipient, leaderId, path) : path;
            wasGateway[path.peerId] = gateway == path;
            if (gateway != path && canRelay(gateway, path.peerId)) {
                relayMasks[gateway.peerId] |= 1 << path.peerId;
            } else {
                selected.add(path);
            }
        }
        return selected;
    }

    /** Returns the same path for each {@code member} of a site, since updating {@link #wasGateway} only favours it. */
    private PayloadPath chooseGateway(
            List<PayloadPath> paths, IntPredicate isRecipient, int leaderId, PayloadPath member) {
        PayloadPath best = member;
        int bestScore = -1;
        for (PayloadPath path : paths) {
            if (topology.haveSameSite(path.peerId, member.peerId) && isRecipient.test(path.peerId)) {
                int score = path.peerId == leaderId && isAnswering(path) ? Integer.MAX_VALUE : scorePath(path);
                if (score > bestScore) {
                    best = path;
                    bestScore = score;
                }
            }
        }
        return best;
    }

    /** An answering peer comes first, then an open window, then the last gateway. */
    private int scorePath(PayloadPath path) {
        return (isAnswering(path) ? 4 : 0) + (path.isOpen() ? 2 : 0) + (wasGateway[path.peerId] ? 1 : 0);
    }

    private boolean isAnswering(PayloadPath path) {
        return path.isResponsive() && topology.getStage(path.peerId) != Stage.SILENT;
    }

    private boolean canRelay(PayloadPath gateway, int targetId) {
        return isAnswering(gateway) && gateway.getRelayQueueNanos(targetId) <= MAX_RELAY_QUEUE_NANOS;
    }
}
