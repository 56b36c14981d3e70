package io.cinnabar.consensus;

/** The state and rules of one role. An instance never outlives its term; {@link RaftContext} lists the transitions. */
sealed interface RoleState permits Follower, Campaigner, Leader {
    Role getRole();

    default int getLeaderId() {
        return Raft.NO_REPLICA;
    }

    /** Acts on expired timeouts. */
    void tick();

    /** Acts on the inputs since the last call. */
    void flush();

    default void onPeerConnected(int peerId) {}
}
