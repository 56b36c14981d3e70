/** Simulated time, threads, machines and network. Everything is confined to the simulation's thread. */
package io.cinnabar.verification.simulation.cluster;
