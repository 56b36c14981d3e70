/** Counts and latencies per 100 ms, and their summaries. */
package io.cinnabar.benchmark.metrics;
