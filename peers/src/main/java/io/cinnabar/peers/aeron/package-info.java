/** The inventory on Aeron Cluster. */
package io.cinnabar.peers.aeron;
