/** The invariants that a simulation checks, and what it counts. */
package io.cinnabar.verification.simulation.check;
