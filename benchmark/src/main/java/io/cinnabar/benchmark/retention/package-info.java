/** Runs months of log time on the engine alone, to show that the state levels off and that no retry applies twice. */
package io.cinnabar.benchmark.retention;
