package io.cinnabar.api.metrics;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;

/**
 * Gathers one report from each replica, without waiting long for one that is down. A report that misses its poll counts
 * in the next one, so that a distant or busy replica is not shown as unreachable. Thread-safe.
 */
final class ReportCollector {
    private static final long POLL_TIMEOUT_MILLIS = 200;
    private static final long MAX_REPORT_AGE_NANOS = Duration.ofSeconds(3).toNanos();

    private record Answer(long requestNanos, ReplicaReport report) {}

    private final IntSupplier memberCount;
    private final LongConsumer requester;

    // Guarded by this.
    private final Map<Integer, Answer> answersByReplicaId = new HashMap<>();
    private CompletableFuture<Map<Integer, ReplicaReport>> result = CompletableFuture.completedFuture(Map.of());
    private long pollNanos;

    /** {@code requester} asks every replica for a report, which it returns with the given request time. */
    ReportCollector(IntSupplier memberCount, LongConsumer requester) {
        this.memberCount = memberCount;
        this.requester = requester;
    }

    /** Returns the reports by replica id. Concurrent callers share one poll. */
    synchronized CompletableFuture<Map<Integer, ReplicaReport>> collectReports(long nowNanos) {
        if (result.isDone()) {
            CompletableFuture<Map<Integer, ReplicaReport>> started = new CompletableFuture<>();
            result = started;
            pollNanos = nowNanos;
            CompletableFuture.delayedExecutor(POLL_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(() -> finishPoll(started));
            requester.accept(nowNanos);
        }
        return result;
    }

    synchronized void addReport(int replicaId, long requestNanos, ReplicaReport report) {
        answersByReplicaId.put(replicaId, new Answer(requestNanos, report));
        if (answersByReplicaId.values().stream()
                        .filter(answer -> answer.requestNanos() == pollNanos)
                        .count()
                == memberCount.getAsInt()) {
            finishPoll(result);
        }
    }

    private synchronized void finishPoll(CompletableFuture<Map<Integer, ReplicaReport>> poll) {
        if (poll.isDone()) {
            return;
        }
        Map<Integer, ReplicaReport> reports = new HashMap<>();
        answersByReplicaId.forEach((replicaId, answer) -> {
            if (pollNanos - answer.requestNanos() <= MAX_REPORT_AGE_NANOS) {
                reports.put(replicaId, answer.report());
            }
        });
        answersByReplicaId.clear();
        poll.complete(Map.copyOf(reports));
    }
}
