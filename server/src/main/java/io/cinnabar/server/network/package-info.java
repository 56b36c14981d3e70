/** The Netty front end of a replica: the listener for clients and the transport between replicas. */
package io.cinnabar.server.network;
