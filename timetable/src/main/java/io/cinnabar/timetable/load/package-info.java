/** Compares a timetable with a cluster's departures, and loads the differences. */
package io.cinnabar.timetable.load;
