/** The import of timetables. */
package io.cinnabar.cli.timetable;
