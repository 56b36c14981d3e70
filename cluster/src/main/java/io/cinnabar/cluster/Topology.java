package io.cinnabar.cluster;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What one replica has last heard of its peers' sites. It only guides routes and timing, so no guarantee depends on its
 * being current. Confined to the core thread.
 */
public final class Topology {
    /** How far a replica is from being a complete copy. Ordinals are sent, so constants may only be appended. */
    public enum Stage {
        /** It has not been heard recently. */
        SILENT,
        /** It has not begun to fetch what it lacks. */
        PLANNING,
        FETCHING,
        COMPLETE,
        /** It is complete, and nothing would make it give the leadership up. */
        ELIGIBLE
    }

    private static final class Peer {
        Site site = Site.NONE;
        Stage stage = Stage.SILENT;
        int roundTripMillis;
    }

    private final int replicaId;
    private final CurrentMembership membership;
    private final PeerMap<Peer> peers;

    /** Creates the topology of a cluster whose membership is the initial one. */
    public Topology(int replicaId, int replicaCount, Site ownSite) {
        this(CurrentMembership.createInitial(replicaId, replicaCount), ownSite);
    }

    public Topology(CurrentMembership membership, Site ownSite) {
        this.membership = membership;
        replicaId = membership.getReplicaId();
        peers = new PeerMap<>(membership, _ -> new Peer());
        peers.get(replicaId).site = ownSite;
    }

    public CurrentMembership getMembership() {
        return membership;
    }

    public int getReplicaId() {
        return replicaId;
    }

    public IntStream streamPeerIds() {
        return membership.streamPeerIds();
    }

    public Site getOwnSite() {
        return getSite(replicaId);
    }

    public Site getSite(int memberId) {
        return peers.get(memberId).site;
    }

    public void setSite(int peerId, Site site) {
        peers.get(peerId).site = site;
    }

    public Stage getStage(int peerId) {
        return peers.get(peerId).stage;
    }

    public void setStage(int peerId, Stage stage) {
        peers.get(peerId).stage = stage;
    }

    public void setRoundTripMillis(int peerId, int millis) {
        peers.get(peerId).roundTripMillis = millis;
    }

    /** Orders peer ids by their round trip, with silent peers last. All are equal in a cluster without sites. */
    public Comparator<Integer> createDistanceOrder() {
        return Comparator.comparingInt(
                peerId -> getStage(peerId) == Stage.SILENT ? Integer.MAX_VALUE : peers.get(peerId).roundTripMillis);
    }

    /** Is false unless both have a known site. */
    public boolean haveSameSite(int firstId, int secondId) {
        return getSite(firstId).isNamed()
                && getSite(firstId).name().equals(getSite(secondId).name());
    }

    /** Is false unless both this replica and the peer have a known site. */
    public boolean isRemote(int peerId) {
        return getOwnSite().isNamed() && getSite(peerId).isNamed() && !haveSameSite(replicaId, peerId);
    }

    /** Returns the ids of all voters, those that should lead first. */
    public List<Integer> listCampaignOrder() {
        return membership.get().getVoters().stream()
                .boxed()
                .sorted(Comparator.comparingInt(memberId -> getSite(memberId).leaderRank()))
                .toList();
    }
}
