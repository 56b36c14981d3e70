/**
 * Flyweights over the blocks of a departure's segment. Each belongs to one state machine instance, and so to one thread,
 * and is valid only during one command, read or sweep.
 */
package io.cinnabar.inventory.state;
