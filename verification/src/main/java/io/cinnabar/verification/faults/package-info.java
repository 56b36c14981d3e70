/** The fault harness on real processes. It knows the cluster only through the manual and the client API. */
package io.cinnabar.verification.faults;
