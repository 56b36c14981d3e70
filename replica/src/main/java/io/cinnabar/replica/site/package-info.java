/** Learns the peers' sites and distances, and returns the leadership to the preferred site. */
package io.cinnabar.replica.site;
