/** Opens a replica's data directory. */
package io.cinnabar.replica.storage;
