package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.system.CinnabarProvider;
import io.cinnabar.benchmark.system.SystemSettings;
import io.cinnabar.benchmark.workload.WorkloadSettings;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What every scenario needs. Rates and sizes are those of the whole cluster, also when there are several shards.
 *
 * @param readShare availability reads as a share of all requests; they come on top of {@code commandRate}
 * @param connectionCount this generator's connections, or 0 for as few as its threads need, which is 4,000 over HTTP
 * @param startTime when the load starts, so that shards start together; null for right after the preload
 * @param seriesFile receives a CSV row for each 100 ms
 * @param resultFile receives what {@code bench merge} needs
 */
public record BenchmarkSettings(
        SystemSettings system,
        ClientInterface clientInterface,
        WorkloadSettings workload,
        List<DepartureDefinition> timetable,
        long stateBytes,
        double commandRate,
        double readShare,
        int threadCount,
        int connectionCount,
        Duration warmUp,
        @Nullable Instant startTime,
        @Nullable Path seriesFile,
        @Nullable Path resultFile) {
    /** Commands on different connections cannot share a frame, so they cost a thread much more. */
    private static final int CONNECTIONS_PER_THREAD = 1000;

    /** Each has one request at a time, so these carry 200,000 a second up to a latency of 20 ms. */
    private static final int DEFAULT_HTTP_CONNECTION_COUNT = 4000;

    public BenchmarkSettings {
        if (clientInterface == ClientInterface.HTTP) {
            if (!system.name().equals(CinnabarProvider.NAME)) {
                throw new IllegalArgumentException("system=%s has no HTTP interface".formatted(system.name()));
            }
            connectionCount = connectionCount == 0 ? DEFAULT_HTTP_CONNECTION_COUNT : connectionCount;
        }
        if (!(commandRate > 0)) {
            throw new IllegalArgumentException("commandRate=%s is not positive".formatted(commandRate));
        }
        if (!(readShare >= 0 && readShare < 1)) {
            throw new IllegalArgumentException("readShare=%s is not at least 0 and under 1".formatted(readShare));
        }
        if (workload.shardCount() > 1 && (startTime == null || system.clientPropertiesFile() == null)) {
            throw new IllegalArgumentException(
                    "shardCount=%d needs a running cluster and a common start time".formatted(workload.shardCount()));
        }
    }

    /** Returns a number of generator threads that leaves most of a shared machine to the replicas. */
    public static int chooseThreadCount(boolean isSaturating, int connectionCount) {
        int neededCount = Math.max(isSaturating ? 6 : 4, connectionCount / CONNECTIONS_PER_THREAD);
        return Math.clamp(Runtime.getRuntime().availableProcessors() / 3, 1, neededCount);
    }

    double getReadRate(double commandsPerSecond) {
        return commandsPerSecond * readShare / (1 - readShare);
    }
}
