package io.cinnabar.cluster;

import java.util.Arrays;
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

    private final int replicaId;
    private final Site[] sites;
    private final Stage[] stages;
    private final int[] roundTripMillis;

    public Topology(int replicaId, int replicaCount, Site ownSite) {
        this.replicaId = replicaId;
        sites = new Site[replicaCount];
        stages = new Stage[replicaCount];
        roundTripMillis = new int[replicaCount];
        Arrays.fill(sites, Site.NONE);
        Arrays.fill(stages, Stage.SILENT);
        sites[replicaId - 1] = ownSite;
    }

    public int getReplicaId() {
        return replicaId;
    }

    public int getReplicaCount() {
        return sites.length;
    }

    public IntStream streamPeerIds() {
        return IntStream.rangeClosed(1, sites.length).filter(peerId -> peerId != replicaId);
    }

    public Site getOwnSite() {
        return getSite(replicaId);
    }

    public Site getSite(int memberId) {
        return sites[memberId - 1];
    }

    public void setSite(int peerId, Site site) {
        sites[peerId - 1] = site;
    }

    public Stage getStage(int peerId) {
        return stages[peerId - 1];
    }

    public void setStage(int peerId, Stage stage) {
        stages[peerId - 1] = stage;
    }

    public void setRoundTripMillis(int peerId, int millis) {
        roundTripMillis[peerId - 1] = millis;
    }

    /** Orders peer ids by their round trip, with silent peers last. All are equal in a cluster without sites. */
    public Comparator<Integer> createDistanceOrder() {
        return Comparator.comparingInt(
                peerId -> getStage(peerId) == Stage.SILENT ? Integer.MAX_VALUE : roundTripMillis[peerId - 1]);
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

    /** Returns all replica ids, those that should lead first. */
    public List<Integer> listCampaignOrder() {
        return IntStream.rangeClosed(1, sites.length)
                .boxed()
                .sorted(Comparator.comparingInt(memberId -> getSite(memberId).leaderRank()))
                .toList();
    }
}
