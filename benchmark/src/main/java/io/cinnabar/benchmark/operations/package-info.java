/** The {@code operations} scenario: the latency of each client operation on small and large inputs. */
package io.cinnabar.benchmark.operations;
