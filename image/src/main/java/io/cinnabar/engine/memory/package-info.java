/**
 * The allocator of the state's native memory.
 *
 * <p>Each image is one block of native memory, which reserves far more addresses than it uses, so it seldom moves.
 * Indexes and undo logs come from {@code NativeHeap}. Their freed memory is reused but not returned to the system, so
 * it stays at its peak until a restart. An image never shrinks, even at a restart. A replica's {@code prefault} thread
 * touches the memory that will be needed next, so that workers take no page faults. Both kinds of memory use
 * transparent huge pages, except images of up to 512 KiB.
 */
package io.cinnabar.engine.memory;
