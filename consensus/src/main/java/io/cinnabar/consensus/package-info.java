/** Raft without I/O, threads or clocks. */
package io.cinnabar.consensus;
