/** Writes snapshots to the checkpoint store, loads images from it on demand, and verifies it in the background. */
package io.cinnabar.engine.checkpoint;
