/** The commands that read the change feed and export bookings. */
package io.cinnabar.cli.feed;
