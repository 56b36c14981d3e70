/**
 * The state at one log point, readable while later commands run.
 *
 * <p>A snapshot is the state at one log point. Opening one schedules a capture for each partition, in log order like a
 * request, which only takes the bitmap of the lines written since the last one. Background tasks then hash those
 * lines. While the snapshot is open, the first write to a line saves it in an undo log. Any thread can then read the
 * lines that changed since a given log index, as they were at the snapshot. Checkpoints, digests and state transfer
 * all read snapshots.
 */
package io.cinnabar.engine.snapshot;
