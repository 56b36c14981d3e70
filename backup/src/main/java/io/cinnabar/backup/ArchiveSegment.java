package io.cinnabar.backup;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.checkpoint.Extent;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.ReadOnlyFileSystem;
import io.cinnabar.storage.log.EncodedEntries;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One file of an archive's log, and its format.
 *
 * <pre>
 * log-NUMBER-FIRST_INDEX  a label, then pages; each is a record: i32 length, i32 CRC-32C of the body, the body
 * label                   cluster id, i64 number, i64 first index, and since release 0.4 a bool: the cluster used TLS
 * page                    i64 first index, i32 count, the entries
 * </pre>
 */
record ArchiveSegment(long number, long firstIndex) {
    /** What a segment was written as, whatever its name is now. */
    record Label(UUID clusterId, ArchiveSegment segment, boolean usesTls) {}

    interface EntryConsumer {
        void acceptEntry(LogEntry entry) throws IOException;
    }

    private static final Pattern NAME = Pattern.compile("log-(\\d{10})-(0|[1-9]\\d{0,17})");
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int MAX_RECORD_BYTES = 4 * LogEntry.MAX_PAYLOAD_BYTES;
    private static final int BUFFER_BYTES = 1 << 20;

    /** Returns the segments in the order in which they were written. */
    static List<ArchiveSegment> listSegments(FileSystem files) {
        return files.listFiles().stream()
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new ArchiveSegment(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
                .toList();
    }

    /** Returns the last of {@code segments}, which may have the entry at {@code index} or a later one. */
    static List<ArchiveSegment> selectSegments(List<ArchiveSegment> segments, long index) {
        int firstNeeded = 0;
        for (int number = 1; number < segments.size(); number++) {
            firstNeeded = segments.get(number).firstIndex() < index ? number : firstNeeded;
        }
        return segments.subList(firstNeeded, segments.size());
    }

    static ByteWriter encodePage(List<LogEntry> entries) {
        ByteWriter record = new ByteWriter(
                64 + entries.stream().mapToInt(LogEntry::getEncodedLength).sum());
        record.reserve(HEADER_BYTES);
        record.writeLong(entries.getFirst().index()).writeInt(entries.size());
        entries.forEach(entry -> entry.encode(record));
        return fillHeader(record);
    }

    ByteWriter encodeLabel(UUID clusterId, boolean usesTls) {
        ByteWriter record = new ByteWriter();
        record.reserve(HEADER_BYTES);
        record.writeLong(clusterId.getMostSignificantBits()).writeLong(clusterId.getLeastSignificantBits());
        return fillHeader(record.writeLong(number).writeLong(firstIndex).writeBoolean(usesTls));
    }

    String getName() {
        return String.format(Locale.ROOT, "log-%010d-%d", number, firstIndex);
    }

    /**
     * Returns whether {@code entry} of this segment extends a log that ends at {@code index}. Its first entry never
     * does, since only the entry at {@code index} can show that the histories are the same.
     */
    boolean isNextEntry(LogEntry entry, long index) {
        return entry.index() == index + 1 && entry.index() > firstIndex;
    }

    long readSize(FileSystem files) {
        try (FileHandle file = files.open(getName())) {
            return file.getSize();
        }
    }

    /** Returns null if the label is torn or damaged, and the segment therefore has no entries. */
    @Nullable
    Label readLabel(ReadOnlyFileSystem files) throws IOException {
        try (FileHandle file = files.open(getName())) {
            ByteReader reader = readRecord(new FileHandleInputStream(file));
            return reader == null || reader.getRemaining() == 0
                    ? null
                    : new Label(
                            new UUID(reader.readLong(), reader.readLong()),
                            new ArchiveSegment(reader.readLong(), reader.readLong()),
                            reader.getRemaining() > 0 && reader.readBoolean());
        }
    }

    /**
     * Passes the entries of the records that are readable and intact, so damage shows as a gap. It bypasses the page
     * cache, which keeps what a failed sync has not written.
     */
    void readEntries(ReadOnlyFileSystem files, EntryConsumer consumer) throws IOException {
        try (FileHandle file = files.open(getName());
                InputStream input = new BufferedInputStream(new FileHandleInputStream(file), BUFFER_BYTES)) {
            ByteReader label = readRecord(input);
            if (label == null || label.getRemaining() == 0) {
                return;
            }
            for (ByteReader page = readRecord(input); page != null; page = readRecord(input)) {
                if (page.getRemaining() > 0) {
                    for (LogEntry entry : new EncodedEntries(
                                    page.readLong(), page.readInt(), page.readBytes(page.getRemaining()))
                            .decode()) {
                        consumer.acceptEntry(entry);
                    }
                }
            }
        }
    }

    private static ByteWriter fillHeader(ByteWriter record) {
        int length = record.getLength() - HEADER_BYTES;
        Bytes.putInt(record.getArray(), 0, length);
        Bytes.putInt(record.getArray(), Integer.BYTES, Extent.computeChecksum(record.getArray(), HEADER_BYTES, length));
        return record;
    }

    /** Returns the next record's body, which is empty if it is torn or damaged, or null at the end of the file. */
    private static @Nullable ByteReader readRecord(InputStream input) throws IOException {
        byte[] header = input.readNBytes(HEADER_BYTES);
        if (header.length < HEADER_BYTES) {
            return null;
        }
        byte[] body = input.readNBytes(Math.clamp(Bytes.getInt(header, 0), 0, MAX_RECORD_BYTES));
        boolean isIntact = Extent.computeChecksum(body, 0, body.length) == Bytes.getInt(header, Integer.BYTES);
        return new ByteReader(isIntact ? body : new byte[0]);
    }
}
