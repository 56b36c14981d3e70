/**
 * Stops and times as evidence that two trips or departures are one physical train.
 *
 * <h2>Possible duplicates</h2>
 *
 * <p>Numbers are different only if both have digits and they share none: {@code RE1 4012} differs from {@code RE1
 * 4014}, but not from {@code 4012/4013}. Two unmerged trips without different numbers stop the import until rows give
 * them one name or two, if:
 *
 * <ul>
 *   <li>they are less than 90 seconds apart on a common section, or three minutes if an unnumbered one has only stops
 *       of the other;
 *   <li>they have one number, or one route and only one has a number, and are less than 30 minutes apart there;
 *   <li>they have one number, and are under way at one time.
 * </ul>
 *
 * <p>Only the first applies to a line, which is a number with three starts at one station on a date.
 */
package io.cinnabar.timetable.itinerary;
