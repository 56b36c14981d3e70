package io.cinnabar.client.feed;

import io.cinnabar.client.named.TaskLimiter;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.protocol.inventory.DefinitionKey;
import io.cinnabar.protocol.inventory.InventoryEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Gives the events of one page their names, in steps that each read a bounded number of definitions and keep none. Only
 * a few steps of all pages run at a time, and each first looks in the cache for what earlier ones have read.
 */
final class PageDescriber {
    /** The definitions that a step holds. One event refers to at most 16. */
    static final int MAX_STEP_DEFINITION_COUNT = 64;

    /** A departure with the most seats and stops, and the longest names, has a little less. */
    private static final int MAX_DEFINITION_BYTES = 512 * 1024;

    /** Reads the definitions of keys, each of which is given with the cursor of an event that refers to it. */
    interface DefinitionReader
            extends Function<Map<DefinitionKey, EventCursor>, CompletableFuture<Map<DefinitionKey, byte[]>>> {}

    private final List<InventoryEvent> events;
    private final DefinitionStore cache;
    private final DefinitionReader reader;
    private final TaskLimiter steps;
    private final Executor executor;
    private final List<NamedEvent> described = new ArrayList<>();
    private final CompletableFuture<List<NamedEvent>> result = new CompletableFuture<>();

    PageDescriber(
            List<InventoryEvent> events,
            DefinitionStore cache,
            DefinitionReader reader,
            TaskLimiter steps,
            Executor executor) {
        this.events = events;
        this.cache = cache;
        this.reader = reader;
        this.steps = steps;
        this.executor = executor;
    }

    /** Returns a limiter under which the definitions of all steps take about {@code maxBytes} at most. */
    static TaskLimiter createStepLimiter(long maxBytes) {
        return new TaskLimiter(
                (int) Math.max(1, Math.min(16, maxBytes / MAX_STEP_DEFINITION_COUNT / MAX_DEFINITION_BYTES)));
    }

    /** Call it once, on the executor. */
    CompletableFuture<List<NamedEvent>> describeEvents() {
        describeKnownEvents(Map.of());
        startNextStep();
        return result;
    }

    private void startNextStep() {
        if (described.size() == events.size()) {
            result.complete(List.copyOf(described));
            return;
        }
        steps.runTask(this::runStep, executor)
                .thenRunAsync(this::startNextStep, executor)
                .exceptionally(failure -> {
                    result.completeExceptionally(failure);
                    return null;
                });
    }

    /** Holds the cached definitions of the next event too, so that it describes that one whatever is evicted. */
    private CompletableFuture<Void> runStep() {
        Map<DefinitionKey, byte[]> held = describeKnownEvents(Map.of());
        Map<DefinitionKey, EventCursor> cursorsByMissingKey = new LinkedHashMap<>();
        for (int index = described.size();
                index < events.size() && held.size() + cursorsByMissingKey.size() < MAX_STEP_DEFINITION_COUNT;
                index++) {
            InventoryEvent event = events.get(index);
            for (DefinitionKey key : event.listDefinitions()) {
                boolean isMissing =
                        !held.containsKey(key) && (index == described.size() || cache.findDefinition(key) == null);
                if (isMissing && held.size() + cursorsByMissingKey.size() < MAX_STEP_DEFINITION_COUNT) {
                    cursorsByMissingKey.putIfAbsent(key, event.cursor());
                }
            }
        }
        return reader.apply(cursorsByMissingKey)
                .thenAcceptAsync(
                        read -> {
                            held.putAll(read);
                            describeKnownEvents(held);
                        },
                        executor);
    }

    /** Continues up to an event with a definition that is neither held nor cached, and returns its other definitions. */
    private Map<DefinitionKey, byte[]> describeKnownEvents(Map<DefinitionKey, byte[]> held) {
        Map<DefinitionKey, byte[]> found = new HashMap<>();
        for (; described.size() < events.size(); found.clear()) {
            InventoryEvent event = events.get(described.size());
            boolean isKnown = true;
            for (DefinitionKey key : event.listDefinitions()) {
                isKnown &= found.computeIfAbsent(
                                key,
                                absent -> held.containsKey(absent) ? held.get(absent) : cache.findDefinition(absent))
                        != null;
            }
            if (!isKnown) {
                break;
            }
            described.add(EventNames.describeEvent(event, key -> Objects.requireNonNull(found.get(key))));
        }
        return found;
    }
}
