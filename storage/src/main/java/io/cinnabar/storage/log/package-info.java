/** The durable, checksummed log of a replica. {@link io.cinnabar.storage.log.Log} is the entry point. */
package io.cinnabar.storage.log;
