/** Random faults within the fault model. */
package io.cinnabar.verification.simulation.fault;
