package io.cinnabar.backup;

import io.cinnabar.engine.CommandBatch;
import io.cinnabar.engine.EntryFormats;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.details.ReferencedIds;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.inventory.state.BookingDraft;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The details that the final state refers to, and of which no checkpoint has an intact copy. */
final class MissingDetails {
    private static final int READ_BYTES = 4 << 20;

    private record Owner(BookingReference reference, int detailsLength) {}

    private final BackupSource source;
    private final MergedCheckpoint checkpoint;
    private final LogPoint point;
    private final NavigableMap<Long, Owner> ownersById = new TreeMap<>();

    /** Reads all details, with blocking I/O. */
    MissingDetails(BackupSource source, MergedCheckpoint checkpoint) {
        this.source = source;
        this.checkpoint = checkpoint;
        point = checkpoint.getCheckpoint().getPoint();
        Set<Long> missingIds = findMissingIds();
        if (!missingIds.isEmpty()) {
            source.forEachShare(booking -> addOwner(booking, missingIds));
        }
    }

    /** Takes details from the commands that stored them. Their id is the command's position, and they end its envelope. */
    void recoverFromLog(MergedLog log) {
        long position = point.position();
        for (long index = point.index(); ownersById.floorKey(position) != null; index--) {
            LogEntry entry = log.readEntry(index);
            if (entry == null || EntryFormats.needsConversion(entry)) {
                return; // The conversion has assigned other ids.
            }
            if (entry.type() == EntryType.COMMANDS) {
                position -= CommandBatch.getCount(entry.payload());
                long[] id = {position};
                CommandBatch.forEachCommand(entry.payload(), (array, offset) -> {
                    Owner owner = ownersById.remove(++id[0]);
                    if (owner != null) {
                        int end = offset + Envelope.getLength(array, offset);
                        checkpoint.addDetails(id[0], Arrays.copyOfRange(array, end - owner.detailsLength(), end));
                    }
                });
            }
        }
    }

    List<BookingReference> listBookings() {
        return ownersById.values().stream().map(Owner::reference).toList();
    }

    /** Erases the details, and keeps their bookings' seats. */
    void eraseDetails() {
        ownersById.forEach((id, owner) -> {
            // A departure past its retire time rejects every request, but refers to its details until it is reclaimed.
            checkpoint.addDetails(id, new byte[owner.detailsLength()]);
            source.executeCommand(new Command.EraseDetails(owner.reference(), Command.ANY_VERSION));
        });
    }

    private Set<Long> findMissingIds() {
        StateMachine stateMachine = InventoryStateMachine.create();
        ReferencedIds referencedIds = new ReferencedIds(id -> id <= point.position());
        source.forEachPartition(partition -> referencedIds.addPartition(partition, stateMachine));
        Set<Long> missingIds = new HashSet<>();
        ByteWriter records = new ByteWriter();
        for (long[] ids = referencedIds.takeIds(READ_BYTES); ids.length > 0; ids = referencedIds.takeIds(READ_BYTES)) {
            for (int start = 0, end; start < ids.length; start = Math.max(end, start + 1)) {
                records.truncate(0);
                end = checkpoint.readRecords(ids, start, READ_BYTES, records);
                if (end == start) {
                    missingIds.add(ids[start]);
                }
            }
        }
        return missingIds;
    }

    private void addOwner(BookingDraft booking, Set<Long> missingIds) {
        if (booking.getDetailsLength() > 0 && missingIds.contains(booking.getDetailsId())) {
            BookingReference reference = new BookingReference(booking.getId(), booking.listReferenceKeys());
            ownersById.put(booking.getDetailsId(), new Owner(reference, booking.getDetailsLength()));
        }
    }
}
