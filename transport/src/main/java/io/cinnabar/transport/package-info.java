/** The Netty connections between replicas. */
package io.cinnabar.transport;
