/** The wire format of recovery. */
package io.cinnabar.recovery.message;
