/** The ordered stream of events that execution emits, whatever the state machine. */
package io.cinnabar.protocol.events;
