/** The fields that a benchmark prints, and the merging of results from several machines. */
package io.cinnabar.benchmark.report;
