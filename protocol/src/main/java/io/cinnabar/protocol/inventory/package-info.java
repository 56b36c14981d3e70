/**
 * The seat inventory's public model: {@link io.cinnabar.protocol.inventory.Command}s,
 * {@link io.cinnabar.protocol.inventory.Query}s, their results and their encoding. All types are immutable, provided
 * that the caller does not modify a details array. Constructors throw {@link java.lang.IllegalArgumentException} for a
 * value outside the {@link io.cinnabar.protocol.inventory.Limits}. Stops, coaches, seats and classes go by zero-based
 * index in the departure's definition.
 *
 * <h2>The importer's commands</h2>
 *
 * <p>Each lists its outcomes in order of precedence.
 *
 * <ul>
 *   <li>{@code ImportDeparture}: Rejected {@code DEPARTURE_CHANGED} unless the departure has the expected state; then
 *       as {@code LoadDeparture}. It also turns {@code WITHDRAWN} into {@code OPEN}, which is {@code UPDATED}.
 *   <li>{@code WithdrawDeparture}: Rejected {@code DEPARTURE_CHANGED} as above; rejected {@code DEPARTURE_NOT_FOUND}
 *       if retired; {@code UPDATED} from {@code OPEN} to {@code WITHDRAWN}; {@code UNCHANGED}.
 *   <li>{@code ReplaceDeparture}: As {@code ImportDeparture}, but {@code newStopIndexes} maps the stops. Also rejected
 *       {@code DEPARTURE_CHANGED} if the departure does not exist or has another stop count; if {@code requiresEmpty}
 *       and it has a live booking or a blocked seat; or if a blocked seat would vanish or lose its first or last stop.
 *   <li>{@code SuspendDeparture}: As {@code WithdrawDeparture}, but with the condition {@code requiresEmpty}, and it
 *       records a new {@code importSource}.
 *   <li>{@code RecordedImport}: A {@code FencedImport} that also stores an opaque record of up to 4 KiB with the
 *       departure, and can keep its status. A departure with a record rejects import commands in any other form.
 *   <li>{@code SetFeedRecords}: Replaces the opaque records of all feeds, up to 500 KiB. It is fenced. From then on, a
 *       plain {@code FencedImport} is rejected {@code CONCURRENT_IMPORT}.
 *   <li>{@code FencedImport}: Wraps {@code ImportDeparture}, {@code ReplaceDeparture} or {@code SuspendDeparture}.
 *       Rejected {@code CONCURRENT_IMPORT} unless the cluster's import fence equals {@code expectedFence} or has the
 *       command's {@code importId}; then as the wrapped command. If that is accepted, the fence gets {@code importId},
 *       and its count rises by one.
 * </ul>
 *
 * <h2>The importer's queries</h2>
 *
 * <ul>
 *   <li>{@code GetImportRecord}: The record of a departure, or the records of the feeds; empty if there is none.
 *   <li>{@code GetImportFence}: The {@code importId} of the last accepted {@code FencedImport}, and the count of those
 *       commands; zeros before the first.
 * </ul>
 *
 * <h2>Declared keys</h2>
 *
 * <p>With each departure, a request declares a 64-bit mask: bits 1 to 4 by its request id, 5 to 8 by its booking part,
 * and 9 to 40 for the coaches that it may change. Only the coaches affect a reply, through {@code STALE_REFERENCE}.
 */
package io.cinnabar.protocol.inventory;
