/**
 * The seat inventory's public model: {@link io.cinnabar.protocol.inventory.Command}s,
 * {@link io.cinnabar.protocol.inventory.Query}s, their results and their encoding. All types are immutable, provided
 * that the caller does not modify a details array. Constructors throw {@link java.lang.IllegalArgumentException} for a
 * value outside the {@link io.cinnabar.protocol.inventory.Limits}. Stops, coaches, seats and classes go by zero-based
 * index in the departure's definition.
 */
package io.cinnabar.protocol.inventory;
