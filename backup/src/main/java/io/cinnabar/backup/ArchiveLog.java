package io.cinnabar.backup;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.checkpoint.Extent;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.log.EncodedEntries;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The segments of committed entries in an archive. A segment is never changed once a later one exists, and starts with the
 * last entry of the one before it unless there is a gap. Confined to one thread.
 *
 * <pre>
 * log-NUMBER-FIRST_INDEX  a label, then pages; each is a record: i32 length, i32 CRC-32C of the body, the body
 * label                   cluster id, i64 number, i64 first index
 * page                    i64 first index, i32 count, the entries
 * </pre>
 */
final class ArchiveLog implements AutoCloseable {
    record Segment(Path file, long number, long firstIndex) {
        /**
         * Returns whether {@code entry} of this segment extends a log that ends at {@code index}. Its first entry never
         * does, since only the entry at {@code index} can show that the histories are the same.
         */
        boolean isNextEntry(LogEntry entry, long index) {
            return entry.index() == index + 1 && entry.index() > firstIndex;
        }
    }

    /** What a segment was written as, whatever its name is now. */
    record Label(UUID clusterId, long number, long firstIndex) {}

    private static final Pattern NAME = Pattern.compile("log-(\\d{10})-(\\d{1,18})");
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int MAX_RECORD_BYTES = 4 * LogEntry.MAX_PAYLOAD_BYTES;
    private static final long SEGMENT_BYTES = 256 << 20;

    /** Retention deletes whole segments. */
    private static final long SEGMENT_MILLIS = TimeUnit.HOURS.toMillis(1);

    private final Path directory;
    private final UUID clusterId;
    private @Nullable FileHandle file;
    private long fileBytes;
    private long fileStartTime;
    private long lastNumber;
    private @Nullable LogEntry lastEntry;

    /** Finds the last intact entry. A torn record stays, and ends its segment. */
    ArchiveLog(Path directory, UUID clusterId) throws IOException {
        this.directory = directory;
        this.clusterId = clusterId;
        for (Segment segment : listSegments(directory).reversed()) {
            lastNumber = Math.max(lastNumber, segment.number());
            if (lastEntry == null) {
                readSegment(segment, entry -> lastEntry = entry);
            }
        }
    }

    static String formatName(long number, long firstIndex) {
        return String.format(Locale.ROOT, "log-%010d-%d", number, firstIndex);
    }

    /** Returns the segments in the order in which they were written. */
    static List<Segment> listSegments(Path directory) {
        return new DiskFileSystem(directory)
                .listFiles().stream()
                        .map(NAME::matcher)
                        .filter(Matcher::matches)
                        .map(name -> new Segment(
                                directory.resolve(name.group()),
                                Long.parseLong(name.group(1)),
                                Long.parseLong(name.group(2))))
                        .toList();
    }

    /** Returns the segments that may have the entry at {@code index} or a later one. */
    static List<Segment> listSegmentsFrom(Path directory, long index) {
        List<Segment> segments = listSegments(directory);
        int firstNeeded = 0;
        for (int number = 1; number < segments.size(); number++) {
            firstNeeded = segments.get(number).firstIndex() < index ? number : firstNeeded;
        }
        return segments.subList(firstNeeded, segments.size());
    }

    interface EntryConsumer {
        void acceptEntry(LogEntry entry) throws IOException;
    }

    /** Returns null if the label is torn or damaged, and the segment therefore has no entries. */
    static @Nullable Label readLabel(Segment segment) throws IOException {
        try (InputStream input = Files.newInputStream(segment.file())) {
            ByteReader reader = readRecord(input);
            return reader == null
                    ? null
                    : new Label(new UUID(reader.readLong(), reader.readLong()), reader.readLong(), reader.readLong());
        }
    }

    /** Passes the entries up to the first record that is torn or damaged. */
    static void readSegment(Segment segment, EntryConsumer consumer) throws IOException {
        try (InputStream input = new BufferedInputStream(Files.newInputStream(segment.file()))) {
            if (readRecord(input) == null) {
                return;
            }
            for (ByteReader reader = readRecord(input); reader != null; reader = readRecord(input)) {
                EncodedEntries entries = new EncodedEntries(
                        reader.readLong(), reader.readInt(), reader.readBytes(reader.getRemaining()));
                for (LogEntry entry : entries.decode()) {
                    consumer.acceptEntry(entry);
                }
            }
        }
    }

    /** Returns whether both are the same entry of one history. */
    static boolean isSameEntry(LogEntry entry, LogPoint point) {
        return entry.index() == point.index() && entry.term() == point.term() && entry.logTime() == point.logTime();
    }

    @Nullable
    LogEntry getLastEntry() {
        return lastEntry;
    }

    /** Durably appends consecutive entries, which continue the last entry or follow a gap. */
    void appendEntries(List<LogEntry> entries) {
        LogEntry previous = lastEntry;
        boolean isContinued = previous != null && entries.getFirst().index() == previous.index() + 1;
        List<LogEntry> written = new ArrayList<>(entries);
        FileHandle target = file;
        if (target == null
                || !isContinued
                || fileBytes >= SEGMENT_BYTES
                || entries.getFirst().logTime() - fileStartTime >= SEGMENT_MILLIS) {
            if (isContinued) {
                written.addFirst(previous);
            }
            target = createSegment(written.getFirst());
        }
        ByteWriter record = new ByteWriter(
                64 + written.stream().mapToInt(LogEntry::getEncodedLength).sum());
        record.reserve(HEADER_BYTES);
        record.writeLong(written.getFirst().index()).writeInt(written.size());
        written.forEach(entry -> entry.encode(record));
        writeRecord(target, record);
        target.sync();
        lastEntry = entries.getLast();
    }

    @Override
    public void close() {
        if (file != null) {
            file.close();
            file = null;
        }
    }

    private FileHandle createSegment(LogEntry first) {
        close();
        DiskFileSystem files = new DiskFileSystem(directory);
        FileHandle created = files.create(formatName(++lastNumber, first.index()));
        file = created;
        files.syncDirectory();
        fileBytes = 0;
        fileStartTime = first.logTime();
        ByteWriter label = new ByteWriter();
        label.reserve(HEADER_BYTES);
        label.writeLong(clusterId.getMostSignificantBits()).writeLong(clusterId.getLeastSignificantBits());
        writeRecord(created, label.writeLong(lastNumber).writeLong(first.index()));
        return created;
    }

    /** {@code record} has room for the header before its body. */
    private void writeRecord(FileHandle target, ByteWriter record) {
        int length = record.getLength() - HEADER_BYTES;
        Bytes.putInt(record.getArray(), 0, length);
        Bytes.putInt(record.getArray(), Integer.BYTES, Extent.computeChecksum(record.getArray(), HEADER_BYTES, length));
        target.write(fileBytes, record.getArray(), 0, record.getLength());
        fileBytes += record.getLength();
    }

    /** Returns the next record's body, or null if it is absent, torn or damaged. */
    private static @Nullable ByteReader readRecord(InputStream input) throws IOException {
        byte[] header = input.readNBytes(HEADER_BYTES);
        if (header.length < HEADER_BYTES) {
            return null;
        }
        byte[] body = input.readNBytes(Math.clamp(Bytes.getInt(header, 0), 0, MAX_RECORD_BYTES));
        return body.length > 0 && Extent.computeChecksum(body, 0, body.length) == Bytes.getInt(header, Integer.BYTES)
                ? new ByteReader(body)
                : null;
    }
}
