/** The threads that send the workload on an open-loop schedule. */
package io.cinnabar.benchmark.load;
