/** Makes a retried command take effect once, for any state machine. */
package io.cinnabar.engine.deduplication;
