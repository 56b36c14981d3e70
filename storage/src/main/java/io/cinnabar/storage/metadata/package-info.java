/** The identity and lock of a data directory, and the small durable state of its replica. */
package io.cinnabar.storage.metadata;
