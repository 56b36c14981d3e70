/** Measures rejoin time from outside a replica. */
package io.cinnabar.benchmark.rejoin;
