/** The state at one log point, readable while later commands run. */
package io.cinnabar.engine.snapshot;
