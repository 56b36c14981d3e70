/** Consistent views of the state at one log point, taken while commands keep running. */
package io.cinnabar.engine.snapshot;
