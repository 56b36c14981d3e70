package io.cinnabar.backup;

import io.cinnabar.engine.CommandBatch;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.Hashes;
import io.cinnabar.protocol.events.EventBlock;
import io.cinnabar.protocol.events.EventBlockReader;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.EventType;
import io.cinnabar.protocol.inventory.InventoryEvent;
import io.cinnabar.protocol.inventory.KeyedCommand;
import io.cinnabar.protocol.inventory.Opcode;
import io.cinnabar.protocol.inventory.Parts;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Applies the erasures that follow a restored state. Bookings on different departures may have the same id, so it
 * follows each booking of that state through its later exchanges, and erases only the one on the erasure's departures.
 */
final class LaterErasures implements AutoCloseable {
    /** Bounds the heap. More erasures are applied in several passes, each for a share of the ids. */
    private static final int MAX_PASS_ID_COUNT = 200_000;

    private static final EventType[] EVENT_TYPES = EventType.values();

    /** The commands that erase a purchased booking's details, or can change its departures. */
    private static final Set<EventType> RELEVANT_TYPES = Set.of(
            EventType.BOOKING_DETAILS_ERASED,
            EventType.BOOKING_CANCELLED,
            EventType.BOOKING_EXCHANGED,
            EventType.BOOKING_REACCOMMODATED);

    /** A booking of the restored state, and the segment keys of its departures as the changes are read. */
    private static final class TrackedBooking {
        final BookingReference reference;
        final Set<Long> pastAndCurrentKeys = new HashSet<>();
        Set<Long> currentKeys;

        TrackedBooking(BookingReference reference) {
            this.reference = reference;
            currentKeys = reference.keys().stream()
                    .map(BookingReference.Key::segmentKey)
                    .collect(Collectors.toSet());
            pastAndCurrentKeys.addAll(currentKeys);
        }
    }

    private final BookingChangeFile changes;
    private long erasureCount;
    private boolean hasGap;

    LaterErasures(Path workDirectory) throws IOException {
        changes = new BookingChangeFile(workDirectory.resolve("booking-changes"));
    }

    /** Selects what {@link #recordCommand} needs, of which a command has at most two. */
    static boolean isRelevantEvent(long key, ByteWriter content) {
        return key == EventBlock.NO_KEY
                ? RELEVANT_TYPES.contains(EVENT_TYPES[content.getArray()[0] & (InventoryEvent.AUTOMATIC_FLAG - 1)])
                : key == InventoryEvent.ERASURE_KEY;
    }

    /** From here on, a booking may be on any departure. */
    void recordGap() {
        hasGap = true;
    }

    /** Records the moves and the erasure that an executed command has caused. */
    void recordCommand(byte[] array, int offset, EventBlock events) {
        for (InventoryEvent event : InventoryEvent.decodeBlock(events)) {
            if (event instanceof InventoryEvent.BookingEvent booking) {
                Set<Long> keysBefore = collectKeys(booking.linesBefore());
                Set<Long> keysAfter = collectKeys(booking.linesAfter());
                if (booking.type() == EventType.BOOKING_DETAILS_ERASED) {
                    recordErasure(BookingChangeFile.Kind.ERASURE, booking.id(), keysAfter);
                    return;
                }
                if (!keysBefore.equals(keysAfter)) {
                    changes.appendChange(new BookingChangeFile.Change(
                            BookingChangeFile.Kind.MOVE, booking.id(), keysBefore, keysAfter));
                }
            }
        }
        for (EventBlockReader reader = events.openReader(); reader.advance(); ) {
            if (reader.getKey() == InventoryEvent.ERASURE_KEY) {
                recordErasure(
                        BookingChangeFile.Kind.ERASURE_AFTER_END,
                        readId(reader.openContent()),
                        collectKeys(array, offset));
            }
        }
    }

    /** Takes every request for an erasure as accepted. Only an admin can send one. */
    void recordUnexecutedEntry(LogEntry entry) {
        if (entry.type() == EntryType.COMMANDS) {
            CommandBatch.forEachCommand(entry.payload(), this::recordUnexecutedCommand);
        }
    }

    /** Returns the number of bookings whose details it has erased. */
    int applyErasures(BackupSource source) throws IOException {
        int erasedCount = 0;
        long passCount = Math.ceilDiv(erasureCount, MAX_PASS_ID_COUNT);
        for (long passIndex = 0; passIndex < passCount; passIndex++) {
            Set<BookingId> ids = readErasedIds(passIndex, passCount);
            Set<BookingReference> erased = findErasedBookings(listBookings(source, ids, /* needsDetails= */ false));
            Predicate<BookingReference> isErased = erased::contains;
            List<BookingReference> references = listBookings(source, ids, /* needsDetails= */ true).stream()
                    .filter(isErased)
                    .toList();
            references.forEach(
                    reference -> source.executeCommand(new Command.EraseDetails(reference, Command.ANY_VERSION)));
            if (listBookings(source, ids, /* needsDetails= */ true).stream().anyMatch(isErased)) {
                // A retired departure executes no erasure, but refers to its details until it is reclaimed.
                source.sweepAll();
                if (listBookings(source, ids, /* needsDetails= */ true).stream().anyMatch(isErased)) {
                    throw new IOException("the restored state has refused an erasure");
                }
            }
            erasedCount += references.size();
        }
        return erasedCount;
    }

    @Override
    public void close() throws IOException {
        changes.close();
    }

    private void recordUnexecutedCommand(byte[] array, int offset) {
        int bodyOffset = Envelope.getCommandBodyOffset(array, offset);
        byte opcode = array[bodyOffset];
        if (opcode == Opcode.ERASE_DETAILS.getCode()) {
            ByteReader fields = new ByteReader(array, bodyOffset + 1, 2 * Long.BYTES);
            recordErasure(BookingChangeFile.Kind.ERASURE_AFTER_GAP, readId(fields), collectKeys(array, offset));
        } else if (opcode <= KeyedCommand.MARKER && array[bodyOffset + KeyedCommand.HAS_COMMAND_OFFSET] != 0) {
            recordUnexecutedCommand(array, bodyOffset + KeyedCommand.getContentOffset(opcode));
        }
    }

    private void recordErasure(BookingChangeFile.Kind kind, BookingId id, Set<Long> keys) {
        erasureCount++;
        changes.appendChange(new BookingChangeFile.Change(
                hasGap ? BookingChangeFile.Kind.ERASURE_AFTER_GAP : kind, id, keys, Set.of()));
    }

    private Set<BookingId> readErasedIds(long passIndex, long passCount) throws IOException {
        Set<BookingId> ids = new HashSet<>();
        changes.forEachChange(change -> {
            if (change.kind() != BookingChangeFile.Kind.MOVE
                    && Math.floorMod(
                                    Hashes.hashId(
                                            change.id().high(), change.id().low()),
                                    passCount)
                            == passIndex) {
                ids.add(change.id());
            }
        });
        return ids;
    }

    private Set<BookingReference> findErasedBookings(Set<BookingReference> candidates) throws IOException {
        Map<BookingId, List<TrackedBooking>> bookingsById = new HashMap<>();
        candidates.forEach(reference -> bookingsById
                .computeIfAbsent(reference.id(), _ -> new ArrayList<>())
                .add(new TrackedBooking(reference)));
        Set<BookingReference> erased = new HashSet<>();
        changes.forEachChange(change -> {
            for (TrackedBooking booking : selectBookings(bookingsById.getOrDefault(change.id(), List.of()), change)) {
                if (change.kind() == BookingChangeFile.Kind.MOVE) {
                    booking.currentKeys = change.keysAfter();
                    booking.pastAndCurrentKeys.addAll(change.keysAfter());
                } else {
                    erased.add(booking.reference);
                }
            }
        });
        return erased;
    }

    /** Returns those of the bookings with its id to which {@code change} applies. */
    private static List<TrackedBooking> selectBookings(List<TrackedBooking> bookings, BookingChangeFile.Change change) {
        boolean hasCurrentKeys =
                change.kind() == BookingChangeFile.Kind.MOVE || change.kind() == BookingChangeFile.Kind.ERASURE;
        List<TrackedBooking> matches = bookings.stream()
                .filter(booking -> !Collections.disjoint(
                        change.keys(), hasCurrentKeys ? booking.currentKeys : booking.pastAndCurrentKeys))
                .toList();
        return matches.isEmpty() && change.kind() == BookingChangeFile.Kind.ERASURE_AFTER_GAP ? bookings : matches;
    }

    private static Set<BookingReference> listBookings(BackupSource source, Set<BookingId> ids, boolean needsDetails) {
        Set<BookingReference> references = new LinkedHashSet<>();
        source.forEachShare(share -> {
            if ((!needsDetails || share.getDetailsLength() > 0) && ids.contains(share.getId())) {
                references.add(new BookingReference(
                        share.getId(),
                        share.listReferenceKeys().stream()
                                .map(key -> new BookingReference.Key(key.segmentKey(), Parts.ALL_COACHES))
                                .toList()));
            }
        });
        return references;
    }

    private static BookingId readId(ByteReader reader) {
        return new BookingId(reader.readLong(), reader.readLong());
    }

    private static Set<Long> collectKeys(List<InventoryEvent.Line> lines) {
        return lines.stream().map(line -> line.definition().segmentKey()).collect(Collectors.toSet());
    }

    private static Set<Long> collectKeys(byte[] array, int offset) {
        return IntStream.range(0, Envelope.getKeyCount(array, offset))
                .mapToObj(keyIndex -> Envelope.getSegmentKey(array, offset, keyIndex))
                .collect(Collectors.toSet());
    }
}
