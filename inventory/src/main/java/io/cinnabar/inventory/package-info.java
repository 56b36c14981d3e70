/**
 * The seat-inventory state machine.
 *
 * <h2>Used ids and forwards</h2>
 *
 * <ul>
 *   <li>A used id takes 8 bytes. It is a 60-bit fingerprint: a collision can only reject a new id, with a probability
 *       of 1e-12 for each million ids on its departure. Up to state format 7, the oldest of each kind were overwritten.
 *   <li>A forward takes 64 bytes for up to two departures and 160 for eight. Beyond 192 MiB on a departure, a new one
 *       replaces an old one, which leaves a used id.
 *   <li>With one coach on each departure, the forward of a retirement takes at least 32 bytes less than the booking's
 *       record; otherwise about as much.
 *   <li>Bookings that ended or moved under release 0.1.x left no record.
 * </ul>
 *
 * <h2>Storage limits</h2>
 *
 * <ul>
 *   <li>Bookings per departure: 96 MiB of records, remembered holds included; beyond that, {@code STORAGE_FULL}. A
 *       booking with one line of two seats, or of neighboring ones, in one coach and with under 1 KiB of details takes
 *       32 bytes, and most others take 64 or 96 on each departure.
 *   <li>Details per departure: A booking's id selects one of four booking parts. Each has up to 32 MiB of details,
 *       counting 4 more bytes for each that is not empty; beyond that, {@code STORAGE_FULL}. Details are stored once,
 *       but count on every departure of their booking.
 *   <li>Partition: About 1.75 GiB without details. A full one rejects new bookings, exchanges and definitions with
 *       {@code STORAGE_FULL}, and still purchases, releases and cancels. Free blocks count as room only for what fits
 *       into one. If those commands use up its reserve of 224 MiB, it refuses commands with {@code RESULT_STORE_FULL},
 *       including requests by names on other departures whose key selects it, until results expire or departures are
 *       retired. Closing sales and retiring have 16 MiB more. Once 8 MiB of those are used, other commands need 32 MiB
 *       of adjacent free blocks.
 * </ul>
 *
 * <h2>Expiry</h2>
 *
 * <p>A command first frees the expired holds of its departures. A read changes nothing, and counts their seats as free.
 * Sweep entries in the log free the space of expired results, expired holds and retired departures. They never change a
 * reply, except that they can end a {@code RESULT_STORE_FULL} or {@code STORAGE_FULL} sooner, and that they start and
 * end the 90 days for which a retired departure keeps its used ids.
 */
package io.cinnabar.inventory;
