/** The batching and retrying client, whichever library carries its batches. */
package io.cinnabar.peers.client;
