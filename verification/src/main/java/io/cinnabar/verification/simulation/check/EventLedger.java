package io.cinnabar.verification.simulation.check;

import io.cinnabar.engine.event.EventRecorder;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.events.EventBlock;
import io.cinnabar.protocol.events.EventBlockReader;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.protocol.inventory.InventoryEvent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The events of the oracle's sequential execution. */
public final class EventLedger {
    /** An event or an attachment. */
    private record Item(EventCursor cursor, String callerName, long key, ByteBuffer content) {}

    private final EventRecorder recorder = new EventRecorder();
    private final NavigableMap<EventCursor, Item> items = new TreeMap<>(EventCursor.ORDER);
    private final List<InventoryEvent> events = new ArrayList<>();

    EventRecorder getRecorder() {
        return recorder;
    }

    void endEntry() {
        EventBlock block = recorder.takeBlock();
        listItems(block).forEach(item -> items.put(item.cursor(), item));
        events.addAll(InventoryEvent.decodeBlock(block));
    }

    /** Checks that {@code block} has exactly the events between its cursors. */
    public void checkBlock(int replicaId, EventBlock block) {
        List<Item> expected = List.copyOf(
                items.subMap(block.getStart(), false, block.getEnd(), true).values());
        List<Item> actual = listItems(block);
        if (!actual.equals(expected)) {
            throw Invariant.FEED_MATCHES_ORACLE.createViolation(
                    "replicaId=%d returned %s from %s to %s, expected %s",
                    replicaId, actual, block.getStart(), block.getEnd(), expected);
        }
    }

    public List<InventoryEvent> listEventsAfter(EventCursor cursor) {
        return events.stream().filter(event -> cursor.isBefore(event.cursor())).toList();
    }

    private static List<Item> listItems(EventBlock block) {
        List<Item> listed = new ArrayList<>();
        for (EventBlockReader reader = block.openReader(); reader.advance(); ) {
            if (!reader.isEntryStart()) {
                ByteReader content = reader.openContent();
                listed.add(new Item(
                        reader.getCursor(),
                        reader.getCallerName(),
                        reader.getKey(),
                        ByteBuffer.wrap(content.readBytes(content.getRemaining()))));
            }
        }
        return listed;
    }
}
