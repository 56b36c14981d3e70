/** The interface of a system under test, and its implementation for Cinnabar. */
package io.cinnabar.benchmark.system;
