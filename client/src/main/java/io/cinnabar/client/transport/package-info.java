/** Netty plumbing that the client and the server share. Not part of the client's API. */
package io.cinnabar.client.transport;
