/** The seat-inventory state machine. */
package io.cinnabar.inventory;
