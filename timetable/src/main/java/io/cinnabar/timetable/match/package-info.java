/**
 * Decides which loaded departure each train of a feed is; start at {@link io.cinnabar.timetable.match.TrainMatcher}.
 *
 * <h2>Questions</h2>
 *
 * <p>Overlap. Two trains with a common section and an equal time on it are coupled trains with their own coaches, or
 * one train that is listed twice. The import asks once for each pair of keys in the feed's calendar. Two trips need
 * only be within 30 minutes if rows merged, in the last six weeks, trips with their keys or {@code trip_id}s, or with
 * their stations and the times of one. It also compares each changed train with the departures that keep other stops
 * than the feed's: those of other feeds and of operators, and withdrawn ones with bookings. {@code --dry-run} only
 * warns.
 *
 * <p>Identity. A departure is protected if it has bookings or a manual change. An addition is a train that the import
 * loads for the first time, reopens, extends, or moves by over 30 minutes. It is nearby on the same or an adjacent
 * date, or if it runs within 12 hours of the departure. A protected departure gets a question if it has candidates:
 *
 * <ul>
 *   <li>Has a train with equal key, calls and times: None
 *   <li>Has one within 30 minutes, with both its ends: Additions of its date with its key or {@code trip_id}
 *   <li>Has another train, or an operator changed its stops, closed or retired it: Nearby additions with its key or any
 *       station that it has had; its own train, if that moves over 30 minutes
 *   <li>Has no train, even if it was withdrawn earlier: All nearby additions
 * </ul>
 *
 * <p>A changed train that is closer to its times is a candidate too, as is its own train if a row gives that another
 * name. The third case also covers an unprotected departure that is not withdrawn although it has no train, and one on a date
 * outside the feed that the feed repeats a week later. In that case, a train on a newly loaded date is no candidate if
 * it repeats the departure of seven days earlier.
 *
 * <p>A departure's proposal is its own train, or else the nearest candidate with a common section that is within 30
 * minutes or has its key and date. It is {@code ignore} if that candidate joins it to another departure, and otherwise
 * "none of the candidates". An overlap's is {@code coupled}.
 */
package io.cinnabar.timetable.match;
