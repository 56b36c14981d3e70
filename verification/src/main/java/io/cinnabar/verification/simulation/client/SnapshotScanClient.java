package io.cinnabar.verification.simulation.client;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.ScanPage;
import io.cinnabar.protocol.inventory.DepartureFilter;
import io.cinnabar.protocol.inventory.DepartureScan;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.replica.request.RequestBatch;
import io.cinnabar.verification.simulation.check.Counter;
import io.cinnabar.verification.simulation.cluster.EventQueue;
import io.cinnabar.verification.simulation.cluster.SimulatedCluster;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import io.cinnabar.verification.simulation.cluster.SimulationContext;
import java.util.ArrayList;
import java.util.List;

/** Lists all departures from snapshots of random replicas. It abandons a scan whose read is refused or unanswered. */
public final class SnapshotScanClient {
    private static final long MAX_SCAN_INTERVAL_NANOS = 2 * EventQueue.SECOND;
    private static final long POLL_INTERVAL_NANOS = 20 * EventQueue.MILLISECOND;

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private boolean isStopped;

    /** Starts the client. */
    public SnapshotScanClient(SimulatedCluster cluster) {
        this.cluster = cluster;
        context = cluster.getContext();
        scheduleScan();
    }

    public void stop() {
        isStopped = true;
    }

    private void scheduleScan() {
        context.events().schedule(context.random().nextLong(MAX_SCAN_INTERVAL_NANOS), () -> {
            if (!isStopped) {
                new Scan().requestPage();
                scheduleScan();
            }
        });
    }

    private final class Scan implements RequestBatch.Callback {
        private final SimulatedMachine machine = context.drawElement(cluster.getMachines());
        private final int startCount = machine.getStartCount();
        private final long startIndex = context.oracle().getLastIndex();
        private final List<DepartureSummary> rows = new ArrayList<>();
        private DepartureScan read =
                new DepartureScan(DepartureFilter.ALL, context.random().nextLong(), 0);

        void requestPage() {
            if (!isStopped && machine.getStartCount() == startCount) {
                ByteWriter envelope = new ByteWriter();
                read.encode(envelope, 0, 0, 0);
                machine.submit(new RequestBatch(false, envelope.finish(), 1, this));
            }
        }

        @Override
        public void onResults(RequestBatch.Results results) {
            ByteWriter encoded = new ByteWriter();
            results.copyTo(encoded);
            ByteReader reply = new ByteReader(new ByteReader(encoded.finish()).readSizedBytes());
            ResultCode.read(reply);
            ScanPage<DepartureSummary> page = read.decodeResult(reply);
            rows.addAll(page.rows());
            switch (page.status()) {
                case PENDING -> schedulePage(read.pageIndex());
                case MORE -> schedulePage(read.pageIndex() + 1);
                case LAST -> {
                    context.oracle()
                            .checkScan(
                                    machine.getId(), startIndex, page.cursor().index(), rows);
                    context.counters().increment(Counter.DEPARTURE_LISTS);
                }
                case EXPIRED -> {}
            }
        }

        @Override
        public void onRefused(Refusal cause) {}

        private void schedulePage(int pageIndex) {
            read = new DepartureScan(read.filter(), read.scanId(), pageIndex);
            context.events().schedule(POLL_INTERVAL_NANOS, this::requestPage);
        }
    }
}
