/**
 * Details: immutable byte strings that are stored outside the images.
 *
 * <p>No worker waits for a disk or a peer. It only notes what a request does with details:
 *
 * <ul>
 *   <li>Once an entry and all before it are applied, a background task passes its notes to the {@code DetailsStore},
 *       in log order. If that falls behind, the engine stops taking entries.
 *   <li>A read reserves room in its result. A background task fills that in once the store has the details, and then
 *       the read is answered. If they are unavailable, the read gets an empty result and is sent again. Batches whose
 *       details must first come from a peer have a separate budget for their results. Beyond it, a batch gets empty
 *       results once another has made room.
 *   <li>The store keeps everything that an open snapshot or a read in flight refers to.
 * </ul>
 */
package io.cinnabar.engine.details;
