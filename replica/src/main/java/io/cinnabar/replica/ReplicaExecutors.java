package io.cinnabar.replica;

import java.util.List;
import java.util.concurrent.Executor;

/**
 * Where a replica's tasks run. All but {@code background} run one task at a time, in order. An exception that escapes a
 * task must stop the replica.
 *
 * @param core makes every decision and never blocks
 * @param logFiles prepares the log's next file, for which an append may wait, so it must not queue behind a rejoin
 */
public record ReplicaExecutors(
        Executor core,
        Executor log,
        Executor logFiles,
        Executor metadata,
        List<Executor> workers,
        Executor background) {}
