/** Checks, after a run, that the system's state matches what it acknowledged. */
package io.cinnabar.benchmark.verify;
