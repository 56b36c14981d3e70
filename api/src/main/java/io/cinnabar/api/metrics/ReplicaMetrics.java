package io.cinnabar.api.metrics;

import io.cinnabar.protocol.Refusal;
import io.cinnabar.protocol.admin.MembershipStatus;
import io.cinnabar.protocol.admin.ReplicaHealth;
import io.cinnabar.protocol.admin.ReplicaStatus;
import io.cinnabar.protocol.admin.SalesState;
import io.cinnabar.replica.maintenance.MemoryPressure;
import io.cinnabar.replica.status.LatencyHistogram;
import io.cinnabar.replica.status.ReaderView;
import io.cinnabar.replica.status.ReplicaDiagnostics;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/** One replica's Prometheus metrics. No label depends on a train, a client or a request's content. Thread-safe. */
public final class ReplicaMetrics {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private static final String PREFIX = "cinnabar_";

    private final ReplicaMonitor monitor;

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Counter httpResponses = Counter.builder()
            .name(PREFIX + "http_responses_total")
            .help("HTTP responses, by the route's method and path template.")
            .labelNames("method", "route", "status")
            .withoutExemplars()
            .register(registry);

    public ReplicaMetrics(ReplicaMonitor monitor) {
        this.monitor = monitor;

        ProcessMetrics.builder().register(registry);
        JvmMemoryMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
    }

    public void registerGauge(String name, String help, DoubleSupplier value) {
        GaugeWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .callback(callback -> callback.call(value.getAsDouble()))
                .register(registry);
    }

    public void registerCounter(String name, String help, LongSupplier value) {
        CounterWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .callback(callback -> callback.call((double) value.getAsLong()))
                .register(registry);
    }

    public void countHttpResponse(String method, String route, int status) {
        httpResponses.labelValues(method, route, Integer.toString(status)).inc();
    }

    /** Returns every metric in the text format. */
    public byte[] formatMetrics(ReplicaDiagnostics diagnostics) {
        List<MetricSnapshot> metrics = new ArrayList<>();
        registry.scrape().forEach(metrics::add);
        metrics.addAll(listHealthMetrics(diagnostics.status()));
        metrics.addAll(listConsensusMetrics(diagnostics));
        metrics.addAll(listStateMetrics(diagnostics));
        metrics.addAll(listRequestMetrics());
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(metrics));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toByteArray();
    }

    private static List<MetricSnapshot> listHealthMetrics(ReplicaStatus status) {
        ReplicaHealth health = status.health();
        // A reader sells nothing, so it must not silence an alert on the voters' sales.
        boolean isVoter = status.role() != ReplicaStatus.Role.READER;
        GaugeSnapshot.Builder sales = GaugeSnapshot.builder()
                .name(PREFIX + "sales_state")
                .help("1 for the state of sales through this replica, and 0 for the other states.");
        for (SalesState state : EnumSet.complementOf(EnumSet.of(SalesState.UNREACHABLE))) {
            sales.dataPoint(GaugeDataPointSnapshot.builder()
                    .labels(Labels.of("state", state.name().toLowerCase(Locale.ROOT)))
                    .value(isVoter && state == health.sales() ? 1 : 0)
                    .build());
        }
        Instant expiryTime = health.getCertificateExpiryTime();
        return List.of(
                sales.build(),
                createFlag("is_complete", "Whether the replica is a complete copy of the data.", health.isComplete()),
                createFlag("is_disk_stalled", "Whether a sync hangs.", health.isDiskStalled()),
                createGauge(
                        "certificate_expiry_timestamp_seconds",
                        "When the replica's or the authority's certificate expires; NaN without TLS.",
                        expiryTime == null ? Double.NaN : (double) expiryTime.getEpochSecond()),
                createGauge(
                        "cluster_version",
                        "The format version that the replica writes.",
                        health.formatVersions().min()),
                InfoSnapshot.builder()
                        .name(PREFIX + "build")
                        .help("The replica's software version.")
                        .dataPoint(new InfoSnapshot.InfoDataPointSnapshot(Labels.of("version", health.version())))
                        .build(),
                InfoSnapshot.builder()
                        .name(PREFIX + "site")
                        .help("The replica's site; empty if it has none.")
                        .dataPoint(new InfoSnapshot.InfoDataPointSnapshot(Labels.of("site", health.site())))
                        .build());
    }

    private List<MetricSnapshot> listConsensusMetrics(ReplicaDiagnostics diagnostics) {
        ReplicaStatus status = diagnostics.status();
        List<ReaderView> readers = monitor.listReaderViews();
        MembershipStatus membership = status.health().membership();
        Map<Labels, LatencyHistogram> roundTrips = new HashMap<>();
        monitor.getRoundTripsByPeerId()
                .forEach((peerId, histogram) -> roundTrips.put(Labels.of("peer", peerId.toString()), histogram));
        return List.of(
                createGauge(
                        "replicas",
                        "Voters of the cluster; 0 on a reader.",
                        membership == null ? 0 : membership.voterIds().size()),
                createFlag(
                        "is_changing_membership",
                        "Whether a change of the voters is in progress.",
                        membership != null && membership.phase() != MembershipStatus.Phase.STABLE),
                createGauge("readers", "Readers that have started once and are not removed.", readers.size()),
                createGauge(
                        "readers_serving",
                        "Readers that report to this replica that they accept reads.",
                        readers.stream().filter(ReaderView::isServing).count()),
                createFlag(
                        "is_reader",
                        "Whether the replica is a reader, which never votes.",
                        status.role() == ReplicaStatus.Role.READER),
                createFlag("has_leader", "Whether the replica knows a leader.", status.leaderId() != 0),
                createFlag("is_leader", "Whether the replica leads.", status.role() == ReplicaStatus.Role.LEADER),
                createFlag("is_serving", "Whether the replica accepts requests.", status.isServing()),
                createFlag("is_voting", "Whether the replica counts towards a majority.", status.isVoting()),
                createGauge(
                        "clock_offset_seconds",
                        "The replica's wall clock minus the log time of its state; NaN without a state.",
                        status.logTime() == 0 ? Double.NaN : (System.currentTimeMillis() - status.logTime()) / 1e3),
                createGauge("term", "The current Raft term.", status.term()),
                createGauge("commit_index", "The last entry known to be committed.", status.commitIndex()),
                createGauge("applied_index", "The last entry applied.", status.appliedIndex()),
                createGauge("apply_lag_entries", "Committed entries that are not yet applied.", status.lagEntries()),
                createCounter("leader_changes_seen", "Leaders seen.", diagnostics.leaderChangeCount()),
                createHistogram(
                        "wal_fsync_duration_seconds",
                        "The time to write and sync one group of log entries.",
                        Map.of(Labels.EMPTY, diagnostics.logSyncDurations())),
                createHistogram("peer_round_trip_time_seconds", "Pings on the control connection.", roundTrips));
    }

    private static List<MetricSnapshot> listStateMetrics(ReplicaDiagnostics diagnostics) {
        ReplicaStatus status = diagnostics.status();
        long checkpointLogTime = diagnostics.checkpointLogTime();
        return List.of(
                createCounter("commands_applied", "Commands in the applied log.", status.position()),
                createGauge(
                        "scheduler_queue_depth",
                        "Commands dispatched and not yet applied.",
                        diagnostics.scheduledCommandCount()),
                createGauge("segments", "Segments in the state.", status.segmentCount()),
                createGauge("state_bytes", "The size of the images and the live details.", status.stateBytes()),
                createGauge(
                        "state_allocated_bytes",
                        "Native memory of the state.",
                        diagnostics.memory().allocatedBytes()),
                createGauge(
                        "state_free_block_bytes",
                        "Memory of the state that only its own partition can reuse.",
                        diagnostics.memory().freeBytes()),
                createGauge(
                        "memory_limit_bytes",
                        "The limit of the memory for images, indexes and snapshots.",
                        diagnostics.memoryLimit().stateBytes()),
                createGauge(
                        "memory_utilization_ratio",
                        "The used fraction of the memory limit.",
                        diagnostics.memoryLimit().computeUtilization(diagnostics.memory())),
                createGauge(
                        "opaque_id_bytes",
                        "The records of ids and keys that never expire.",
                        diagnostics.memory().opaqueIdBytes()),
                createGauge(
                        "opaque_id_utilization_ratio",
                        "The used fraction of their budget, beyond which sales need timed ids.",
                        diagnostics.memoryLimit().computeOpaqueIdUtilization(diagnostics.memory())),
                createGauge(
                        "memory_full_partitions",
                        "Partitions that refuse to grow because free blocks of others take the memory.",
                        diagnostics.fullPartitionCount()),
                createFlag(
                        "is_memory_full",
                        "Whether commands that add to the state are refused.",
                        diagnostics.memoryPressure() != MemoryPressure.NONE),
                createGauge(
                        "checkpoint_age_seconds",
                        "Log time since the entry of the last checkpoint; NaN without one.",
                        checkpointLogTime == 0 ? Double.NaN : Math.max(0, status.logTime() - checkpointLogTime) / 1e3),
                createGauge(
                        "recovery_pending_segments",
                        "Partitions that are not yet loaded.",
                        status.recovery().pendingSegmentCount()),
                createGauge(
                        "recovery_received_bytes",
                        "Bytes received in the latest recovery.",
                        status.recovery().getBytesReceived()),
                createCounter("repairs", "Findings of damaged or diverged state.", status.repairCount()),
                createGauge(
                        "disk_free_bytes",
                        "Free space of the data directory; NaN until the first recovery ends.",
                        diagnostics.diskFreeBytes() == Long.MAX_VALUE
                                ? Double.NaN
                                : (double) diagnostics.diskFreeBytes()));
    }

    private List<MetricSnapshot> listRequestMetrics() {
        MeteredRequestHandler.Meters commands = monitor.getHandler().getCommandMeters();
        MeteredRequestHandler.Meters reads = monitor.getHandler().getReadMeters();
        return List.of(
                createHistogram(
                        "request_duration_seconds",
                        "The time from a request's admission to its result, on either protocol.",
                        Map.of(
                                Labels.of("kind", "command"),
                                commands.durations(),
                                Labels.of("kind", "read"),
                                reads.durations())),
                createGauge(
                        "proposals_pending",
                        "Commands awaiting a result.",
                        commands.pendingCount().sum()),
                createGauge(
                        "reads_pending",
                        "Reads awaiting a result.",
                        reads.pendingCount().sum()),
                createRefusalCounter("proposals_failed", "Commands answered without a result.", commands),
                createRefusalCounter("reads_failed", "Reads answered without a result.", reads));
    }

    private static MetricSnapshot createFlag(String name, String help, boolean value) {
        return createGauge(name, help, value ? 1 : 0);
    }

    private static MetricSnapshot createGauge(String name, String help, Number value) {
        return GaugeSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(GaugeDataPointSnapshot.builder()
                        .value(value.doubleValue())
                        .build())
                .build();
    }

    private static MetricSnapshot createCounter(String name, String help, long value) {
        return CounterSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(createCount(Labels.EMPTY, value))
                .build();
    }

    private static MetricSnapshot createRefusalCounter(String name, String help, MeteredRequestHandler.Meters meters) {
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name(PREFIX + name).help(help);
        for (Refusal refusal : Refusal.values()) {
            // A front end answers these itself.
            if (refusal != Refusal.MALFORMED && refusal != Refusal.FORBIDDEN && refusal != Refusal.MEMORY_FULL) {
                Labels labels = Labels.of("reason", refusal.name().toLowerCase(Locale.ROOT));
                counter.dataPoint(createCount(labels, meters.countsByRefusal().get(refusal.ordinal())));
            }
        }
        return counter.build();
    }

    private static CounterDataPointSnapshot createCount(Labels labels, long value) {
        return CounterDataPointSnapshot.builder()
                .labels(labels)
                .value((double) value)
                .build();
    }

    private static MetricSnapshot createHistogram(String name, String help, Map<Labels, LatencyHistogram> histograms) {
        HistogramSnapshot.Builder snapshot =
                HistogramSnapshot.builder().name(PREFIX + name).help(help);
        histograms.forEach((labels, histogram) -> snapshot.dataPoint(HistogramDataPointSnapshot.builder()
                .labels(labels)
                .classicHistogramBuckets(mergeBuckets(histogram))
                .sum(histogram.getTotalSeconds())
                .build()));
        return snapshot.build();
    }

    /** Keeps one bucket per doubling, because each is a time series. */
    private static ClassicHistogramBuckets mergeBuckets(LatencyHistogram histogram) {
        ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
        long count = 0;
        for (int index = 0; index < LatencyHistogram.BOUND_COUNT; index++) {
            count += histogram.getCount(index);
            if (index % LatencyHistogram.BUCKETS_PER_DOUBLING == 0) {
                buckets.bucket(LatencyHistogram.getUpperBoundSeconds(index), count);
                count = 0;
            }
        }
        return buckets.bucket(Double.POSITIVE_INFINITY, histogram.getCount(LatencyHistogram.BOUND_COUNT))
                .build();
    }
}
