/** The stored checkpoint: immutable data files and one manifest. See {@code docs/checkpoints.md} for the format. */
package io.cinnabar.storage.checkpoint;
