package io.cinnabar.replica;

import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.consensus.CommittedLog;
import io.cinnabar.consensus.ReadIndexSource;
import io.cinnabar.protocol.admin.StateDigest;
import io.cinnabar.recovery.ReaderSource;
import io.cinnabar.replica.request.LatencyMonitor;
import io.cinnabar.replica.state.StateHolder;
import io.cinnabar.replica.status.ReaderRoster;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The parts of a {@link Replica} that serve its readers. */
record VoterReaderHost(
        RaftEffects raftEffects,
        VoterLog log,
        RecoveryDriver recovery,
        StateHolder state,
        LatencyMonitor latencyMonitor,
        Consumer<ReaderRoster> rosterListener)
        implements ReaderHost {
    @Override
    public CommittedLog getCommittedLog() {
        return raftEffects;
    }

    @Override
    public ManagedLog getLog() {
        return log;
    }

    @Override
    public ReadIndexSource createReadIndexSource(ReadIndexListener listener) {
        return raftEffects.createReadIndexSource(listener);
    }

    @Override
    public ReaderSource createReaderSource(PeerTransport transport) {
        return recovery.createReaderSource(transport);
    }

    @Override
    public List<StateDigest> listDigests() {
        return state.getDigestMonitor().listIndependentDigests();
    }

    @Override
    public void setRoster(ReaderRoster roster) {
        rosterListener.accept(roster);
    }

    @Override
    public Set<Long> getForceIds() {
        return raftEffects.getRaft().getForceIds();
    }

    @Override
    public double getLatencyRatio() {
        return latencyMonitor.getRatio();
    }
}
