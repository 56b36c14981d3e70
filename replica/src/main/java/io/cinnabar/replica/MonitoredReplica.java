package io.cinnabar.replica;

import io.cinnabar.replica.request.RequestHandler;
import io.cinnabar.replica.status.ReaderView;
import io.cinnabar.replica.status.ReplicaDiagnostics;
import java.util.List;
import java.util.function.Consumer;

/** A voter or a reader, as its front ends and its monitor see it. Thread-safe. */
public interface MonitoredReplica extends RequestHandler {
    /** Passes the replica's measurements to {@code callback}, on the core executor. */
    void readDiagnostics(Consumer<ReplicaDiagnostics> callback);

    /** Returns what this replica has last heard of each reader. */
    List<ReaderView> listReaderViews();
}
