/**
 * The standard workload: departures, their popularity and occupancy, and the bookings that the generator owns.
 *
 * <p>The generator tracks occupancy and draws again when a departure is full, except on the hot train. A cancellation
 * draws a departure, then picks uniformly among the thread's bookings that start on it, preloaded ones included.
 */
package io.cinnabar.benchmark.workload;
