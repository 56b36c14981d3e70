/** Reads the change feed, and exports all bookings at one of its cursors. */
package io.cinnabar.client.feed;
