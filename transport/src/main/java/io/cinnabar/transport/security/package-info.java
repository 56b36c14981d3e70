/** Loads and checks TLS certificates and client tokens. */
package io.cinnabar.transport.security;
