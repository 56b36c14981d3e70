package io.cinnabar.replica;

import io.cinnabar.cluster.PeerTransport;
import io.cinnabar.consensus.CommittedLog;
import io.cinnabar.consensus.ReadIndexSource;
import io.cinnabar.protocol.admin.StateDigest;
import io.cinnabar.recovery.ReaderSource;
import io.cinnabar.replica.status.ReaderRoster;
import java.util.List;
import java.util.Set;

/** What a voter gives the component that serves its readers. Confined to the core thread. */
public interface ReaderHost {
    /** Receives the answers of a {@link ReadIndexSource}. */
    interface ReadIndexListener {
        void onReadIndex(long id, long index);

        void onReadIndexFailed(long id);
    }

    CommittedLog getCommittedLog();

    ManagedLog getLog();

    /** Returns a source for positive ids, which answers to {@code listener}. Call it at most once. */
    ReadIndexSource createReadIndexSource(ReadIndexListener listener);

    /** Returns a source of the log and the state for the readers that {@code transport} reaches. */
    ReaderSource createReaderSource(PeerTransport transport);

    List<StateDigest> listDigests();

    /** Sets what clients and monitors are told of the readers. */
    void setRoster(ReaderRoster roster);

    /** Returns the ids of the forced votes that any voter has used. Each may have discarded committed entries. */
    Set<Long> getForceIds();

    /** See {@link io.cinnabar.replica.request.LatencyMonitor#getRatio}. */
    double getLatencyRatio();
}
