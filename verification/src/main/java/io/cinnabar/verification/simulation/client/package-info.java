/** Simulated clients and their traffic. */
package io.cinnabar.verification.simulation.client;
