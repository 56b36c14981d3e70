package io.cinnabar.backup;

import io.cinnabar.protocol.inventory.BookingId;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** A scratch file with the moves and erasures of purchased bookings, in the order of the log. */
final class BookingChangeFile implements AutoCloseable {
    enum Kind {
        /** The booking's departures have changed, or it has lost all. */
        MOVE,
        /** The keys are those of the booking at that time. */
        ERASURE,
        /** The booking had ended, and the keys are those of the request. */
        ERASURE_AFTER_END,
        /** Moves before it may be missing. */
        ERASURE_AFTER_GAP
    }

    /** The keys are departures' segment keys. Only a move has {@code keysAfter}. */
    record Change(Kind kind, BookingId id, Set<Long> keys, Set<Long> keysAfter) {}

    private static final Kind[] KINDS = Kind.values();

    private final Path file;
    private final DataOutputStream output;

    BookingChangeFile(Path file) throws IOException {
        this.file = file;
        output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)));
    }

    @SuppressWarnings("EnumOrdinal") // The file does not outlast the process.
    void appendChange(Change change) {
        try {
            output.writeByte(change.kind().ordinal());
            output.writeLong(change.id().high());
            output.writeLong(change.id().low());
            writeKeys(change.keys());
            writeKeys(change.keysAfter());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void forEachChange(Consumer<Change> consumer) throws IOException {
        output.flush();
        try (DataInputStream input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            for (int ordinal = input.read(); ordinal >= 0; ordinal = input.read()) {
                consumer.accept(new Change(
                        KINDS[ordinal],
                        new BookingId(input.readLong(), input.readLong()),
                        readKeys(input),
                        readKeys(input)));
            }
        }
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    private void writeKeys(Set<Long> keys) throws IOException {
        output.writeByte(keys.size());
        for (long key : keys) {
            output.writeLong(key);
        }
    }

    private static Set<Long> readKeys(DataInputStream input) throws IOException {
        Set<Long> keys = new HashSet<>();
        for (int remainingCount = input.readUnsignedByte(); remainingCount > 0; remainingCount--) {
            keys.add(input.readLong());
        }
        return keys;
    }
}
