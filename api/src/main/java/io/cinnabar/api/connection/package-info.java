/** The listener for clients of the binary protocol. */
package io.cinnabar.api.connection;
