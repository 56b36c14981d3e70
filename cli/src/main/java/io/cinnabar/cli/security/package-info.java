/** The commands that change the credentials in a cluster's directory. */
package io.cinnabar.cli.security;
