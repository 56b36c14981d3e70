/** Issues and revokes replica certificates and client tokens. */
package io.cinnabar.server.security;
