/** Runs a cluster of replica processes on one machine. */
package io.cinnabar.localcluster;
