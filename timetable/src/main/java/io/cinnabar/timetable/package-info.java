/**
 * Reads GTFS feeds, coach layouts and train compositions.
 *
 * <h2>Accepted and refused input</h2>
 *
 * <ul>
 *   <li>Accepted in every CSV file: Commas, semicolons, tabs or bars; any line ends; UTF-8 or UTF-16 with a byte order
 *       mark; up to 20 lines of titles above the header; any order and case of columns, with or without underscores and
 *       spaces; empty rows; a repeated header; spaces around values; {@code 48.0}, {@code 4.8E+01} and full-width
 *       digits.
 *   <li>Accepted in a feed: Unknown columns; one subdirectory; {@code YYYY-MM-DD}; {@code H:MM}; only one of a stop's
 *       two times; exact duplicates of a row; several calendar rows for a service.
 *   <li>Warning: A time that restarts at midnight within 12 hours of the previous one; a trip with fewer than two stops
 *       or an unknown service; a row of an unknown trip; dates outside {@code feed_info.txt}.
 *   <li>Error: Anything ambiguous, such as {@code 01/02/2026}, a count of {@code 1.200}, a rounded train number like
 *       {@code 1.23E+04}, or bytes that are invalid in the encoding; a row above the header; a value in an unknown or
 *       unnamed column of your own files, unless the column is named {@code note}, {@code comment}, {@code remark} or
 *       {@code description} or starts with {@code #}; an unknown route, stop or {@code parent_station}; a composition
 *       for an unknown train; an id that differs from a known one only in case or padding, such as {@code 499.0}; a
 *       file of zero bytes; contradictory rows; times that decrease; no departure in the dates.
 * </ul>
 *
 * <p>In a train number, {@code 4.8E+01}, {@code 48.0} and full-width digits are {@code 48}, and {@code 1,200} is
 * {@code 1200}.
 */
package io.cinnabar.timetable;
