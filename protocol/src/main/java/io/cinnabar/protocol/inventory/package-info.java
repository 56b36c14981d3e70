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
 *
 * <h2>References</h2>
 *
 * <p>A reference has the booking id and, per departure, the segment key and the mask of the coaches that its lines use,
 * sorted by signed segment key. A request may declare more than it needs. An exchange also declares the departures and
 * coaches of its new lines (every coach, for best available). A reference from an id and one departure declares every
 * coach of it.
 *
 * <p>After a new definition: if a coach index changed, earlier references may be stale. Until the booking's next
 * accepted command, a reported reference has the new coach mask only for the departures that were read: the one
 * departure of a manifest, {@code DUPLICATE_BOOKING} or {@code BOOKED_SEAT_AFFECTED}, and the declared ones for
 * {@code STALE_REFERENCE}. A remembered hold keeps its old masks. {@code GetBooking} returns the exact reference.
 *
 * <p>To follow a reference, repeat the request with the reference in each {@code STALE_REFERENCE}. This takes at most
 * one step for each change of departures, and one more for the current coaches. A forward's version is that of its
 * change, and may not be current.
 *
 * <h2>Swaps and preconditions</h2>
 *
 * <ul>
 *   <li>{@code ReseatDeparture}: Rejected {@code DEPARTURE_NOT_FOUND}; then as {@code LoadDeparture}, but the assigned
 *       lines get the given seats. Before {@code BOOKED_SEAT_AFFECTED}, rejected {@code DEPARTURE_CHANGED} unless each
 *       assignment has a live booking's version and a line's seat count; after it, {@code SEAT_UNAVAILABLE} if two
 *       lines would overlap.
 *   <li>{@code Conditional}: Wraps a command that is not an import's. Rejected {@code DEPARTURE_NOT_FOUND} unless it
 *       loads; {@code PRECONDITION_FAILED} by the tag; {@code SALES_OPEN_MISMATCH}; then as the wrapped command.
 * </ul>
 *
 * <h2>The list of departures</h2>
 *
 * <p>{@code GetSummaries} returns the rows of up to 64 departures, without definitions. A row has the id, whether sales
 * are open, whether there is a purchased booking or an unexpired hold, in Java also whether a seat is blocked and when
 * the train arrives, and the departure's state:
 *
 * <ul>
 *   <li>{@code status}: {@code OPEN}; {@code CLOSED} by an operator; {@code WITHDRAWN} by an import; or {@code RETIRED}
 *       by an operator. A retired departure is listed, with its last definition, until 30 days after its arrival.
 *   <li>{@code definitionHash}, {@code origin}: The current definition, and whether it is the last {@code IMPORT}'s or
 *       an {@code OPERATOR}'s. {@code UNKNOWN} if it was loaded before release 0.2.0.
 *   <li>{@code importSource}, {@code importedHash}: The text and the definition hash that the last import recorded.
 *   <li>{@code removedFromTimetable}: Set and cleared by imports. With {@code OPEN}, an operator has reopened sales.
 *   <li>{@code delayMinutes}, {@code cancellation}: From {@code SetDelay} and {@code SetCancelled}.
 * </ul>
 *
 * <p>Each {@code ListDepartures} page is read at one log position. The order is arbitrary but fixed, so a departure
 * that exists throughout appears exactly once, whichever replicas answer. A read visits a bounded number of departures
 * before filtering, so a page can be empty although more follow. {@code DepartureLister.listPage} and HTTP combine
 * reads into a full page, of at most 4,096 rows, and read those again at one log position. A departure that is loaded
 * during the call may be missing from its page.
 *
 * <p>{@code listAll}, {@code cinnabar departures} and HTTP's {@code limit=all} return the whole list at one log
 * position. One replica scans a snapshot in the background, which takes longer as the state grows, whatever the filter.
 * It keeps up to 64 scans, four of them with a snapshot. A scan ends after 30 s without a read or a snapshot, after 10
 * minutes with a snapshot, or when memory is low. Java and the command line then start again, up to four times.
 *
 * <h2>Manifest pages</h2>
 *
 * <p>A manifest page ends at {@code maxBookingCount}, or with the booking that takes it to 128 KiB for each 1,024 of
 * that count, rounded up. If more bookings follow, its cursor is its last id.
 *
 * <h2>Requests by names</h2>
 *
 * <p>The HTTP API, the command line and {@code NamedInventory} turn one request into different commands as definitions
 * change or a booking moves. They wrap each in a {@code KeyedCommand}, which changes the rules of retries:
 *
 * <ul>
 *   <li>The fingerprint has 64 bits, and covers the request as the caller stated it. The result is stored under one of
 *       256 keys that the request id selects. So neither depends on a departure.
 *   <li>A receipt is stored with its names, and a name that does not resolve is stored as a rejection.
 *       {@code DEFINITION_CHANGED} and {@code STALE_REFERENCE} are not stored, because the front end resolves them and
 *       tries again. If one departure is replaced during five attempts, the request fails as overloaded. An unknown
 *       name is rejected in its order.
 *   <li>If the caller chose the request id, a command with details is first sent without them, as a probe that gets the
 *       stored result or the rejection that the booking's id, version or status causes. The details follow only if
 *       there is neither, so a retry does not write erased details to the log, and such a sale takes two round trips.
 *   <li>If the caller chose an opaque request id, the result is kept beyond its deadline: for 30 days while such
 *       results take less than 64 MiB (about 500,000 results), and half as long for each further 64 MiB. That is about
 *       9 days at 100,000 requests a day, and 2 days at a million. Results that nothing else guards are kept longer:
 * </ul>
 *
 * <ul>
 *   <li>An accepted command on a booking, except as below: 30 days, halved for each 64 MiB
 *   <li>A rejection: 30 days, halved for each 128 MiB
 *   <li>A command on a departure, or an extension without a version: 30 days, halved for each 256 MiB
 *   <li>A partial cancellation, erasure or exchange without a version: 400 days, halved for each 256 MiB
 * </ul>
 *
 * <p>An accepted request with a caller's opaque id also leaves a 16-byte record of that id and its fingerprint on each
 * of its departures, which keep it for as long as their used ids. So does a rejection by the inventory, while they have
 * fewer than 1,048,576 records.
 *
 * <p>The answer depends on what is found under the request id, in this order:
 *
 * <ul>
 *   <li>A result: That result, or {@code REQUEST_ID_REUSED} if the fingerprint differs
 *   <li>A record with this fingerprint: The rejection that the booking's id, version or status causes; without one,
 *       {@code REQUEST_ID_REUSED}
 *   <li>A record with another fingerprint: {@code REQUEST_ID_REUSED}
 *   <li>Nothing, at the memory limit: {@code MEMORY_FULL}, which binds no id. Its outcome is unknown if the booking's
 *       id, version or status would reject the request.
 *   <li>Nothing: The request is executed
 * </ul>
 *
 * <p>A command on a departure, or an extension, partial cancellation or erasure without a version, also leaves a used
 * id, which refuses its retry after its record is overwritten. That of an extension counts as a hold, and any other as
 * a purchased booking. A retry finds neither if its reference was already stale, and its booking has since returned to
 * a departure that it had left.
 *
 * <p>The sizes count the results of all rows. A command that needs the admin role is never answered by the receipt of
 * one that does not; it gets {@code REQUEST_ID_REUSED}.
 */
package io.cinnabar.protocol.inventory;
