/**
 * Buffers for what execution produces in proportion to the state and not to a request, such as the events of a
 * retirement. They take a bounded part of the heap, whatever the log contains.
 */
package io.cinnabar.engine.spill;
