/** The members of a cluster, their quorums, and the interface through which they exchange messages. */
package io.cinnabar.cluster;
