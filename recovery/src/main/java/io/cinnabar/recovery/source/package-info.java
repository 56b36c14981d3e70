/**
 * Serves log ranges and snapshots to recovering peers.
 *
 * <ul>
 *   <li>The log that a recovering peer needs, up to twice the log retention: 3 s after the peer's last message, or 20
 *       s after its last progress
 *   <li>The images of a snapshot for each recovering peer: The peer has received them, has stalled, or has been silent
 *       for 3 s
 * </ul>
 *
 * <p>A source also ends its oldest lease, and logs why, once the saved overwritten lines exceed both 2 GiB and half of
 * the images, or exceed a quarter of the images and take the replica beyond {@code state-memory-bytes}.
 *
 * <p>A source yields to its own sales while its commit latency is high. If nothing commits at all it does not yield,
 * since the majority may be waiting for this rejoin. Afterwards it logs the bytes that it served and how long it
 * yielded.
 */
package io.cinnabar.recovery.source;
