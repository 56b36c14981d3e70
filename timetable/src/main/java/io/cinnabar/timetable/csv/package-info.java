/** The one reader of CSV input, and the manifest export. */
package io.cinnabar.timetable.csv;
