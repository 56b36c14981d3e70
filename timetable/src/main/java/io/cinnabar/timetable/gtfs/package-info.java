/** Turns a GTFS Schedule feed into departures; start at {@link io.cinnabar.timetable.gtfs.GtfsImport}. */
package io.cinnabar.timetable.gtfs;
