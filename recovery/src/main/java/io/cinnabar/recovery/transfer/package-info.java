/** Replaces the state by a snapshot that the peers hold. */
package io.cinnabar.recovery.transfer;
