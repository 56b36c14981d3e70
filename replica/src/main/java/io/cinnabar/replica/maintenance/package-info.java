/** Schedules checkpoints, sweeps and purges, and bounds disk and memory. */
package io.cinnabar.replica.maintenance;
