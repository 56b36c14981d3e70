/** Encodes a head as its difference from an older head, of which the encoder knows only a signature. */
package io.cinnabar.recovery.delta;
