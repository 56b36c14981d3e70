/** Off-heap segments, their canonical byte formats, and their installation from a checkpoint or a peer. */
package io.cinnabar.engine.segment;
