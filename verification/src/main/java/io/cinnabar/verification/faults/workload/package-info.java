/** The clients of a fault run, and their records. */
package io.cinnabar.verification.faults.workload;
