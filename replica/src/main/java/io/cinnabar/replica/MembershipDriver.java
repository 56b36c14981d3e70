package io.cinnabar.replica;

import io.cinnabar.cluster.ReplicaSet;
import io.cinnabar.consensus.Raft;
import io.cinnabar.protocol.admin.AdminRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes an operator's changes of membership to Raft. Confined to the core thread. */
final class MembershipDriver {
    private static final Logger LOGGER = LoggerFactory.getLogger(MembershipDriver.class);

    private MembershipDriver() {}

    /** Ignores a request that was made before the last change ended. The operator sees the outcome in the status. */
    static void requestVoters(Raft raft, AdminRequest request) {
        try {
            if (request.argument() == raft.getMembership().getChangeCount()) {
                raft.requestVoters(ReplicaSet.copyOf(request.voterIds()));
            }
        } catch (IllegalArgumentException refused) {
            LOGGER.warn("refused a change of membership: {}", refused.getMessage());
        }
    }
}
