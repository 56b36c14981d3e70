/** Supplies the engine with committed entries, in order. */
package io.cinnabar.recovery.feed;
