/** Wires a replica together. */
package io.cinnabar.server;
