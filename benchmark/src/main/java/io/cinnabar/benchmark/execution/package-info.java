/** Measures the schedulers alone, without network, log or replication. */
package io.cinnabar.benchmark.execution;
