package io.cinnabar.inventory.state;

import static io.cinnabar.protocol.inventory.InventoryEvent.AFTER_FLAG;
import static io.cinnabar.protocol.inventory.InventoryEvent.BEFORE_FLAG;

import io.cinnabar.engine.EngineRules;
import io.cinnabar.engine.ExecutionContext;
import io.cinnabar.engine.event.CallerRuns;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Varints;
import io.cinnabar.protocol.inventory.DefinitionKey;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.EventType;
import io.cinnabar.protocol.inventory.InventoryEvent;
import io.cinnabar.protocol.inventory.Quota;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Encodes and emits the {@link InventoryEvent}s of one thread. Those of bookings allocate only for terms. */
public final class EventEmitter {
    private final ByteWriter event = new ByteWriter();
    private @Nullable ExecutionContext context;
    private boolean isEnabled;

    // Of the event's last line.
    private boolean hasLine;
    private long lineSegmentKey;
    private int lineDefinitionHash;

    /** Starts a command or sweep. Entries of an earlier format version emit nothing. */
    void bind(ExecutionContext newContext) {
        if (context != newContext) { // The test avoids a garbage collector barrier.
            context = newContext;
        }
        isEnabled = EngineRules.forEntry(newContext).recordsEvents();
    }

    /** Emits the change that a command has made to the draft since it was read. */
    void emitChange(EventType type, BookingDraft booking, DeclaredDepartures departures) {
        if (!isEnabled) {
            return;
        }
        beginBooking(type, false, booking);
        for (int remaining = booking.lineMask | booking.removedLineMask; remaining != 0; remaining &= remaining - 1) {
            int lineNumber = Integer.numberOfTrailingZeros(remaining);
            int bit = 1 << lineNumber;
            if ((booking.removedLineMask & bit) != 0) {
                Line line = booking.getRemovedLine(lineNumber);
                addLine(lineNumber | BEFORE_FLAG, line, departures.get(line.keyIndex));
            }
            if ((booking.lineMask & bit) != 0) {
                Line line = booking.getLine(lineNumber);
                int flags = (booking.addedLineMask & bit) != 0 ? AFTER_FLAG : BEFORE_FLAG | AFTER_FLAG;
                addLine(lineNumber | flags, line, departures.get(line.keyIndex));
            }
        }
        getContext().emitEvent(event);
    }

    /** Emits that {@code departure} has lost {@code share}, which has only its lines there. */
    void emitRemoval(EventType type, BookingDraft share, StoredDeparture departure) {
        if (isEnabled) {
            beginBooking(type, type == EventType.BOOKING_EXPIRED || !departure.exists(), share);
            addLines(BEFORE_FLAG, share, departure, departure.getHeader().getDefinitionHash());
            getContext().emitEvent(event);
        }
    }

    /** Emits that a share's lines are {@code after} under the departure's new definition. */
    public void emitRemapping(
            EventType type, BookingDraft before, int oldHash, BookingDraft after, StoredDeparture departure) {
        if (isEnabled) {
            beginBooking(type, false, after);
            addLines(BEFORE_FLAG, before, departure, oldHash);
            addLines(AFTER_FLAG, after, departure, departure.getHeader().getDefinitionHash());
            getContext().emitEvent(event);
        }
    }

    /** Emits a change of a departure that has a definition. {@code seats} are packed. */
    public void emitDeparture(EventType type, StoredDeparture departure, int... seats) {
        if (!isEnabled) {
            return;
        }
        DepartureState state = departure.getHeader().decodeState();
        beginEvent(type, !departure.exists());
        event.writeLong(departure.key)
                .writeInt(departure.getHeader().getDefinitionHash())
                .writeEnum(type == EventType.DEPARTURE_RETIRED ? DepartureState.Status.RETIRED : state.status());
        Varints.write(event, state.delayMinutes());
        state.cancellation().write(event);
        Arrays.stream(seats).forEach(event::writeShort);
        if (type == EventType.DEPARTURE_QUOTAS_CHANGED) {
            event.writeList(departure.getQuotas().listQuotas(), Quota::write);
        }
        getContext().emitEvent(event);
    }

    /** Emits an encoded definition that the state has dropped. It must follow every event that refers to it. */
    public void emitDefinition(DefinitionKey key, Consumer<ByteWriter> definitionWriter) {
        if (isEnabled) {
            event.truncate(0);
            definitionWriter.accept(event);
            getContext().emitAttachment(key.getAttachmentKey(), event);
        }
    }

    /** Emits the id of an accepted erasure, so that a restore to an earlier time can apply it. */
    public void emitErasure(BookingDraft booking) {
        if (isEnabled) {
            event.truncate(0);
            getContext()
                    .emitAttachment(
                            InventoryEvent.ERASURE_KEY,
                            event.writeLong(booking.idHigh).writeLong(booking.idLow));
        }
    }

    @SuppressWarnings("EnumOrdinal") // The ordinal is the encoding.
    private void beginEvent(EventType type, boolean isAutomatic) {
        event.truncate(0);
        event.writeByte(type.ordinal() | (isAutomatic ? InventoryEvent.AUTOMATIC_FLAG : 0));
    }

    private void beginBooking(EventType type, boolean isAutomatic, BookingDraft booking) {
        beginEvent(type, isAutomatic);
        hasLine = false;
        boolean hasOtherSeller = !booking.hasSeller(
                isAutomatic ? CallerRuns.NO_NAME : getContext().getCallerName());
        Varints.write(event.writeLong(booking.idHigh).writeLong(booking.idLow), booking.version);
        event.writeByte((booking.isHeld() ? InventoryEvent.HELD_FLAG : 0)
                | (booking.saleSeconds != 0 ? InventoryEvent.SALE_TIME_FLAG : 0)
                | (hasOtherSeller ? InventoryEvent.OTHER_SELLER_FLAG : 0));
        if (booking.isHeld()) {
            Varints.writeSigned(event, booking.expiryTime - getContext().getLogTime());
        }
        if (booking.saleSeconds != 0) {
            Varints.write(event, getContext().getLogTime() / 1000 - booking.saleSeconds);
        }
        if (hasOtherSeller) {
            booking.writeSeller(event);
        }
    }

    private void addLines(int flags, BookingDraft share, StoredDeparture departure, int definitionHash) {
        for (int remaining = share.lineMask; remaining != 0; remaining &= remaining - 1) {
            int header = Integer.numberOfTrailingZeros(remaining) | flags;
            addLine(header, share.getFirstLine(remaining), departure, definitionHash);
        }
    }

    private void addLine(int header, Line line, StoredDeparture departure) {
        addLine(header, line, departure, departure.getHeader().getDefinitionHash());
    }

    private void addLine(int header, Line line, StoredDeparture departure, int definitionHash) {
        long segmentKey = departure.key;
        if (hasLine && segmentKey == lineSegmentKey && definitionHash == lineDefinitionHash) {
            event.writeByte(header);
        } else {
            event.writeByte(header | InventoryEvent.DEFINITION_FLAG)
                    .writeLong(segmentKey)
                    .writeInt(definitionHash);
            hasLine = true;
            lineSegmentKey = segmentKey;
            lineDefinitionHash = definitionHash;
        }
        event.writeShort(line.fromStop | line.toStop << Byte.SIZE)
                .writeByte(line.seatCount | (line.terms == 0 ? 0 : InventoryEvent.TERMS_FLAG));
        for (int index = 0; index < line.seatCount; index++) {
            event.writeShort(line.seats[index]);
        }
        if (line.terms != 0) {
            departure.describeTerms(line).write(event);
        }
    }

    private ExecutionContext getContext() {
        return Objects.requireNonNull(context);
    }
}
