/** Replaces damaged details while the state stays in use. */
package io.cinnabar.recovery.repair;
