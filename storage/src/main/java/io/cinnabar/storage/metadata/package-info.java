/**
 * The identity and lock of a data directory, and the small durable state of its replica.
 *
 * <p>Integers are little-endian.
 *
 * <h2>{@code identity}, {@code metadata} and {@code members}</h2>
 *
 * <p>{@code i32 magic, i32 version, body, i32 CRC32C}. The checksum covers all that precedes it.
 *
 * <ul>
 *   <li>{@code identity}: Magic: {@code CINN}. Body: {@code i64, i64 cluster id (high, low), i32 replica id, i32
 *       replica count}.
 *   <li>{@code metadata-N}: Magic: {@code META}. Body: {@code i64 inode, i64 birth time in ns, i64 index, i64 term} of
 *       a synced entry, {@code u8} running, stopped or forced, and the content. Version 2 is named {@code metadata},
 *       and lacks the term and the {@code u8}; version 1 also the index.
 *   <li>{@code members}: Magic: {@code MEMB}. Body: For each replica {@code i64 generation, string address, string
 *       configured address}. From version 2, each replica's highest claim and this directory's last follow, as in a
 *       hello.
 * </ul>
 *
 * <p>A write syncs {@code metadata-N}, creates the empty file {@code metadata-N.seal-INODE-BIRTH-CHANGE}, syncs the
 * directory, and deletes the predecessor, or renames it to a missing {@code spare-N}. A start reads the last sealed generation.
 *
 * <p>The version of {@code identity} is the cluster version, and a release refuses a later one than its own. A start
 * raises any below 7. Versions 3 to 6 open as they are; versions 1 and 2 are converted by {@code cinnabar migrate}.
 */
package io.cinnabar.storage.metadata;
