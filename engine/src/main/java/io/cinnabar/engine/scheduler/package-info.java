/**
 * Runs batches on worker threads, with the outcome of running them in order. An operation is one request, sweep or
 * capture. Two operations conflict if they have a partition in common.
 */
package io.cinnabar.engine.scheduler;
