package io.cinnabar.consensus;

import io.cinnabar.cluster.Membership;
import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.consensus.RaftMessage.PromotionConsent;
import io.cinnabar.protocol.admin.MembershipStatus.Phase;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides when one leader moves a change of membership to its next phase. {@code membership.pml} checks the rules. */
final class MembershipChange {
    /** Lets the requests of a replica that leaves end, and its clients move. */
    private static final long MIN_LEAVING_MILLIS = 1_000;

    private final RaftContext context;
    private final LogClock clock;

    /** By replica id, when it last consented to the next phase. */
    private final Map<Integer, Long> consentMillisById = new HashMap<>();

    /** The first entry that this leader appended under its membership. Every replica that acknowledges it has that one. */
    private long stampIndex = Long.MAX_VALUE;

    private long stampMillis;
    private boolean isEstablished;

    MembershipChange(RaftContext context, LogClock clock) {
        this.context = context;
        this.clock = clock;
    }

    /** Puts a membership of this leader's term into effect. The leader must append the entry at the next index. */
    void stampMembership(Membership membership) {
        context.setMembership(membership);
        stampIndex = context.log.getLastIndex() + 1;
        stampMillis = context.getNowMillis();
        isEstablished = false;
        consentMillisById.clear();
    }

    /**
     * A commit is not enough to leave a membership: the voters that remain might all have gaps.
     *
     * @param index what a quorum of the current membership holds without a gap
     */
    void observeGapFreeIndex(long index) {
        isEstablished |= index >= stampIndex;
    }

    void handleConsent(int from, PromotionConsent consent) {
        if (consent.version() == context.getMembership().getVersion()) {
            consentMillisById.put(from, context.getNowMillis());
        }
    }

    /** Forgets the consent of a replica that has restarted, possibly with another disk. */
    void revokeConsent(int replicaId) {
        consentMillisById.remove(replicaId);
    }

    /** Returns whether the change can continue only under a leader among the target voters. */
    boolean needsOtherLeader() {
        Membership membership = context.getMembership();
        return membership.getPhase() == Phase.JOINT
                && isEstablished
                && !membership.getTargetVoters().contains(context.replicaId);
    }

    boolean canAdvance() {
        return isEstablished
                && switch (context.getMembership().getPhase()) {
                    case STABLE -> false;
                    case LEARNING -> findUnreadyIds().isEmpty() && !areTargetClocksAhead();
                    // The log has no gap by now, but events of the change feed may be on a majority of the old voters
                    // only.
                    case JOINT ->
                        !needsOtherLeader()
                                && context.getMembership().getTargetVoters().hasMajority(this::hasConsented);
                    case LEAVING -> context.getNowMillis() - stampMillis >= MIN_LEAVING_MILLIS;
                };
    }

    /** Returns a sentence on what the change waits for, or null. */
    @Nullable
    String describeWait() {
        Phase phase = context.getMembership().getPhase();
        if (phase == Phase.LEARNING && !findUnreadyIds().isEmpty()) {
            return "The change of membership waits until replicas %s are complete, have memory and disk space, and reach all the other new voters."
                    .formatted(findUnreadyIds());
        }
        if (phase == Phase.LEARNING && areTargetClocksAhead()) {
            return "The change of membership waits, because the wall clocks of most new voters are ahead of log time.";
        }
        return phase == Phase.JOINT || (phase != Phase.STABLE && !isEstablished)
                ? "The change of membership waits for a quorum of complete replicas."
                : null;
    }

    private ReplicaSet findUnreadyIds() {
        return context.getMembership().getTargetVoters().filter(id -> !hasConsented(id));
    }

    private boolean hasConsented(int replicaId) {
        if (replicaId == context.replicaId) {
            return context.guard.consentsToPromotion();
        }
        Long consentMillis = consentMillisById.get(replicaId);
        return consentMillis != null && context.getNowMillis() - consentMillis < 2 * context.getLeaderTimeoutMillis();
    }

    /** Log time would step at the end of the change, although the current voters deny that. */
    private boolean areTargetClocksAhead() {
        return context.getMembership().getTargetVoters().hasMajority(clock::isFarAhead);
    }
}
