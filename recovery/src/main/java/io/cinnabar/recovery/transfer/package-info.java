/**
 * Replaces the state by a snapshot that the peers hold.
 *
 * <p>The sources keep collecting garbage. For an id that it has dropped, a source answers "released by index N". The
 * replica omits such details, and a read that needed them runs again at N. It also omits those that its own execution
 * releases, once they outweigh the images. After an omission, the transfer stores the replica's own state at N or
 * later, having checked that it refers to no omitted id.
 *
 * <p>Progress is saved every 2 s, with the details sold since the snapshot. The next transfer starts from it if a
 * source has executed the same term that far: after a forced vote, the same ids can name other details. A source
 * checks each request for details likewise.
 */
package io.cinnabar.recovery.transfer;
