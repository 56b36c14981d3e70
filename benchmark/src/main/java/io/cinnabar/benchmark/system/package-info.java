/**
 * The interface of a system under test, and its implementation for Cinnabar.
 *
 * <p>{@code --system} selects any implementation of {@code SystemProvider} on the class path.
 */
package io.cinnabar.benchmark.system;
