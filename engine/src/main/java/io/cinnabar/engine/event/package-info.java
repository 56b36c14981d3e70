/** What commands and sweeps emit, and the interface of the store that keeps it. */
package io.cinnabar.engine.event;
