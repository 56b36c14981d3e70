/** Faults on the processes, data directories and links of a local cluster. */
package io.cinnabar.verification.faults.injection;
