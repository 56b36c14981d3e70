/** What a replica process needs whichever library replicates its log. */
package io.cinnabar.peers.replica;
