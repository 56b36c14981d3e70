/** Measures a replica's condition, for its status and metrics. */
package io.cinnabar.replica.status;
