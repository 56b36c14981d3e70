/** TLS, replica certificates and client tokens: how they are issued, loaded and checked. */
package io.cinnabar.server.security;
