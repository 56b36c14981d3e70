/**
 * State machine interface, schedulers, images, details, checkpoints and digests.
 *
 * <h2>What a state machine runs</h2>
 *
 * <p>Each partition has a shared segment besides those of its keys. Indexes are built when their partition is loaded
 * ({@code buildIndexes}), or else on first use.
 *
 * <p>Besides commands and reads, a state machine runs:
 *
 * <ul>
 *   <li>Sweeps: A SWEEP entry names a partition, and calls {@code sweep} for each of its segments, and then
 *       {@code sweepShared}.
 *   <li>Scans: A read that {@code isScan} marks runs once for each segment of a page, at one log position. Its key is
 *       the cursor.
 *   <li>Prefetching: A worker shows a group of requests to {@code prefetch} before it runs the first, so their cache
 *       misses overlap.
 * </ul>
 *
 * <p>A command or sweep may call {@code emitEvent}. The engine passes the events to an {@code EventStore} in log order,
 * and no snapshot is ready before they are durable. {@code getCallerName} returns the name of a command's token, which
 * a {@code NameTable} stores once for each partition.
 *
 * <p>Each COMMANDS and SWEEP entry names the format version whose rules it follows. A change to what a command stores
 * or answers needs a new version. The leader appends only entries of its cluster version, and an origin sends its
 * commands again when that rises.
 *
 * <p>A digest combines the 256 images' hashes. Each image holds a sum over the checksums of the details that were
 * stored through it, so the digest covers those too.
 */
package io.cinnabar.engine;
