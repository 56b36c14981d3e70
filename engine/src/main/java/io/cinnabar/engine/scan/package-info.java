/** Reads of every segment at one log index, from a snapshot. */
package io.cinnabar.engine.scan;
