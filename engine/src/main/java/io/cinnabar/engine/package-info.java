/** State machine interface, schedulers, segments, checkpoints and digests. */
package io.cinnabar.engine;
