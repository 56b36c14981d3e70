/** Applies committed entries to the state, and compares its digests with the peers. */
package io.cinnabar.replica.state;
