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
 */
package io.cinnabar.recovery.source;
