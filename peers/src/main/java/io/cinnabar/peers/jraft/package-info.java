/** The inventory on SOFAJRaft. */
package io.cinnabar.peers.jraft;
