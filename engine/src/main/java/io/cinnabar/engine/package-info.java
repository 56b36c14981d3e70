/** State machine interface, schedulers, images, details, checkpoints and digests. */
package io.cinnabar.engine;
