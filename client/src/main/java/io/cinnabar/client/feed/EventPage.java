package io.cinnabar.client.feed;

import io.cinnabar.protocol.events.EventCursor;
import java.util.List;

/**
 * Consecutive events.
 *
 * @param nextCursor where the next page starts; it advances even without events, and so does not expire
 * @param isCurrent whether the page reaches past every command that was acknowledged before it was read
 */
public record EventPage<T>(List<T> events, EventCursor nextCursor, boolean isCurrent) {}
