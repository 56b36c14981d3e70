/**
 * The inventory by station, coach and seat names instead of indexes; start at {@link
 * io.cinnabar.client.named.NamedInventory}. The components of the records are the JSON fields of both the command line
 * and the HTTP API.
 */
package io.cinnabar.client.named;
