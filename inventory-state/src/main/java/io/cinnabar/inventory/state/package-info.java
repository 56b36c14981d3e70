/**
 * Flyweights over the blocks of a departure's segment. Each belongs to one state machine instance, and so to one thread,
 * and is valid only during one command, read or sweep.
 *
 * <h2>The size of a departure</h2>
 *
 * <ul>
 *   <li>Its definition and state, and a bit for each seat and leg: About 2 KB for 550 seats and 18 stops
 *   <li>A record for each booking, with its lines on this departure and the keys of the booking's other departures: 32
 *       bytes or more
 *   <li>A queue of its holds by expiry time: 8 bytes for each hold
 *   <li>Used ids and forwards: 8 bytes for each hold or cancelled booking
 * </ul>
 *
 * <p>Details are outside the partitions, once for each booking. Hash indexes of bookings and used ids are not state: a
 * replica builds them when it first needs them, and they take 7 to 13 bytes for each record or id.
 */
package io.cinnabar.inventory.state;
