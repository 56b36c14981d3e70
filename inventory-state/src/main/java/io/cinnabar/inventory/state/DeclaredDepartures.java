package io.cinnabar.inventory.state;

import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.protocol.Envelope;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The departures that the current request declares, by key index. */
public final class DeclaredDepartures {
    private final StoredDeparture[] departures = new StoredDeparture[Envelope.MAX_KEY_COUNT];
    private final Scratch scratch = new Scratch();
    private @Nullable ExecutionContext context;
    private int viewCount;
    private int keyCount;

    /** Starts a command, read or sweep. It writes nothing. */
    public void bind(ExecutionContext newContext, int newKeyCount) {
        if (context != newContext) { // The test avoids a garbage collector barrier.
            context = newContext;
        }
        scratch.events.bind(newContext);
        keyCount = newKeyCount;
        for (; viewCount < keyCount; viewCount++) {
            departures[viewCount] = new StoredDeparture(viewCount, scratch);
        }
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            departures[keyIndex].bind(
                    newContext.getSegment(keyIndex), newContext.getLogTime(), newContext.getFormatVersion());
        }
    }

    /** Must precede the first write of a command. */
    public void advanceTime() {
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            departures[keyIndex].advanceTime(getContext());
        }
    }

    public StoredDeparture get(int keyIndex) {
        return departures[keyIndex];
    }

    public DepartureHeader getHeader(int keyIndex) {
        return departures[keyIndex].getHeader();
    }

    public ExecutionContext getContext() {
        return Objects.requireNonNull(context);
    }

    public EventEmitter getEvents() {
        return scratch.events;
    }

    public long getLogTime() {
        return departures[0].logTime;
    }

    public Rules getRules() {
        return departures[0].rules;
    }

    public void setOccupied(Line line, boolean isOccupied) {
        departures[line.keyIndex].getSeats().setOccupied(line, isOccupied);
    }

    /** Returns the key index of {@code segmentKey}, or -1 if it is not declared. */
    int findKeyIndex(long segmentKey) {
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            if (departures[keyIndex].key == segmentKey) {
                return keyIndex;
            }
        }
        return -1;
    }
}
