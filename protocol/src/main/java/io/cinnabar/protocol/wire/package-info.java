/** The frames that clients and replicas exchange, independent of any network library. */
package io.cinnabar.protocol.wire;
