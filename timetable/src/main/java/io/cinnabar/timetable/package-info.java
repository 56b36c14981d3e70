/** Reads GTFS feeds, coach layouts and train compositions. */
package io.cinnabar.timetable;
