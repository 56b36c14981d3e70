/** Pulls committed entries from the peers. */
package io.cinnabar.recovery.replay;
