package io.cinnabar.benchmark.system;

import io.cinnabar.localcluster.LocalClusterOptions;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How to start or reach a system under test.
 *
 * @param clientPropertiesFile names a running cluster, in which case {@code cluster} and {@code workerCount} are unused
 * @param isBatchingEnabled false to send one command in each request
 */
public record SystemSettings(
        String name,
        LocalClusterOptions cluster,
        int workerCount,
        @Nullable Path clientPropertiesFile,
        boolean isBatchingEnabled) {}
