/** Carries the payloads of entries from their origins to the other replicas. */
package io.cinnabar.replica.payload;
