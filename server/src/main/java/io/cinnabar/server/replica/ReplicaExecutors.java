package io.cinnabar.server.replica;

import java.util.List;
import java.util.concurrent.Executor;

/**
 * Where a replica's tasks run. All but {@code background} run one task at a time, in order. An exception that escapes a
 * task must stop the replica.
 *
 * @param core makes every decision and never blocks
 */
public record ReplicaExecutors(
        Executor core, Executor log, Executor metadata, List<Executor> workers, Executor background) {}
