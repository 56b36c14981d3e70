package io.cinnabar.recovery;

import io.cinnabar.protocol.admin.RecoveryStatus.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** The first occurrence of each step of one rejoin. Confined to the core thread. */
public final class Timeline {
    private final RecoveryContext context;
    private final List<Event> events = new ArrayList<>();

    Timeline(RecoveryContext context) {
        this.context = context;
    }

    public void recordEvent(String name) {
        for (Event event : events) {
            if (event.name().equals(name)) {
                return;
            }
        }
        events.add(new Event(name, (context.getNanos() - context.processStartNanos()) / 1_000_000));
    }

    List<Event> getEvents() {
        return List.copyOf(events);
    }

    void clear() {
        events.clear();
    }

    @Override
    public String toString() {
        StringJoiner text = new StringJoiner(" ");
        events.forEach(event -> text.add(event.name() + "=" + event.millis()));
        return text.toString();
    }
}
