/** Serves log ranges and snapshots to recovering peers. */
package io.cinnabar.recovery.source;
