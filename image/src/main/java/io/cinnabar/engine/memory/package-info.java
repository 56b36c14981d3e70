/** The allocator of the state's native memory. */
package io.cinnabar.engine.memory;
