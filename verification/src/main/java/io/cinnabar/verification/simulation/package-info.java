/** The deterministic simulator: production replicas on a simulated network, disk and clock, driven by one seed. */
package io.cinnabar.verification.simulation;
