/** The standard workload: departures, their popularity and occupancy, and the bookings that the generator owns. */
package io.cinnabar.benchmark.workload;
