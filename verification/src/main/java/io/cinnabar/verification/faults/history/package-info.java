/** Checks of what clients sent and received. No I/O. */
package io.cinnabar.verification.faults.history;
