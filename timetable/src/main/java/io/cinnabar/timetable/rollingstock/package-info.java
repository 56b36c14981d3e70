/** Coach layouts and train compositions, which GTFS does not describe. */
package io.cinnabar.timetable.rollingstock;
