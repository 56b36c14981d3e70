/** Deterministic simulator, fault harness and history checker. */
package io.cinnabar.verification;
