/** Finds out what the peers have, and chooses between replay and transfer. */
package io.cinnabar.recovery.plan;
