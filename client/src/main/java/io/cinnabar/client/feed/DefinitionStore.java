package io.cinnabar.client.feed;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.events.EventBlock;
import io.cinnabar.protocol.events.EventBlockReader;
import io.cinnabar.protocol.inventory.DefinitionKey;
import io.cinnabar.protocol.inventory.InventoryEvent;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The encoded definitions that events refer to, least recently used first. They never change. Thread-safe. */
final class DefinitionStore {
    private static final int ENTRY_OVERHEAD_BYTES = 96;

    private final long capacityBytes;
    private final Map<Long, byte[]> definitionsByKey = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
    private long usedBytes;

    DefinitionStore(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    synchronized byte @Nullable [] findDefinition(DefinitionKey key) {
        return definitionsByKey.get(key.getAttachmentKey());
    }

    synchronized void addDefinition(long attachmentKey, byte[] definition) {
        if (definitionsByKey.putIfAbsent(attachmentKey, definition) == null) {
            usedBytes += ENTRY_OVERHEAD_BYTES + definition.length;
        }
        for (Iterator<byte[]> oldest = definitionsByKey.values().iterator();
                usedBytes > capacityBytes;
                oldest.remove()) {
            usedBytes -= ENTRY_OVERHEAD_BYTES + oldest.next().length;
        }
    }

    /** Adds the definitions that {@code block} has as attachments, and returns the last, or null. */
    byte @Nullable [] addAttachments(EventBlock block) {
        byte[] definition = null;
        for (EventBlockReader reader = block.openReader(); reader.advance(); ) {
            if (reader.getKey() != EventBlock.NO_KEY && reader.getKey() != InventoryEvent.ERASURE_KEY) {
                ByteReader content = reader.openContent();
                definition = content.readBytes(content.getRemaining());
                addDefinition(reader.getKey(), definition);
            }
        }
        return definition;
    }
}
