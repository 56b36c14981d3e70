/**
 * Turns entries and reads into batches of operations, and runs conflicting operations in dispatch order.
 *
 * <p>An <em>operation</em> is a command, a read, the sweep of one segment or a handoff. It has one <em>access</em> per
 * declared key, and is named by its first. Two accesses conflict if their segment is the same and their masks overlap.
 */
package io.cinnabar.engine.scheduler;
