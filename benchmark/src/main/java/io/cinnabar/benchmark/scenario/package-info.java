/** The benchmark scenarios. */
package io.cinnabar.benchmark.scenario;
