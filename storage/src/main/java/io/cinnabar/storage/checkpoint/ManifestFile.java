package io.cinnabar.storage.checkpoint;

import static io.cinnabar.storage.checkpoint.Manifest.DETAILS_COLUMNS;
import static io.cinnabar.storage.checkpoint.Manifest.DETAILS_LENGTH_AND_FIRST_EXTENT;
import static io.cinnabar.storage.checkpoint.Manifest.EXTENT_COLUMNS;
import static io.cinnabar.storage.checkpoint.Manifest.EXTENT_LENGTH_AND_CHECKSUM;
import static io.cinnabar.storage.checkpoint.Manifest.FILE_COLUMNS;
import static io.cinnabar.storage.checkpoint.Manifest.SEGMENT_COLUMNS;
import static io.cinnabar.storage.checkpoint.Manifest.SEGMENT_FIRST_DETAILS;
import static io.cinnabar.storage.checkpoint.Manifest.SEGMENT_KEY;
import static io.cinnabar.storage.checkpoint.Manifest.SEGMENT_PART_MASK;

import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * Reads and writes a manifest as 64-bit words, with bulk copies only.
 *
 * <pre>
 * magic; version and its complement
 * index, term, log time, position; digest
 * row counts of files, segments, details and extents
 * the tables: files, segments, heads, details, extents
 * zeros up to the last word of a block; CRC-32C of all preceding bytes
 * </pre>
 */
final class ManifestFile {
    static final int VERSION = 1;

    private static final long MAGIC = 0x54464e4d_424e4e43L; // "CNNBMNFT"
    private static final int HEADER_WORDS = 11;
    private static final int BLOCK_WORDS = FileSystem.BLOCK_BYTES / Long.BYTES;
    private static final int MAX_ROW_COUNT = Integer.MAX_VALUE / SEGMENT_COLUMNS;

    private final FileHandle file;
    private final ByteBuffer buffer;
    private final long fileBytes;
    private final CRC32C checksum = new CRC32C();
    private long position;

    private ManifestFile(FileHandle file, long fileBytes, int ioBytes) {
        this.file = file;
        this.fileBytes = fileBytes;
        this.buffer = ByteBuffer.allocate((int) Math.min(fileBytes, ioBytes)).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Writes {@code manifest} to the empty {@code file}, without syncing. */
    static void write(FileHandle file, Manifest manifest, int ioBytes) {
        Table[] tables = {
            manifest.files(), manifest.segments(), manifest.heads(), manifest.details(), manifest.extents()
        };
        long wordCount = HEADER_WORDS;
        for (Table table : tables) {
            wordCount += table.getWordCount();
        }
        int paddingWords = getPaddingWords(wordCount);
        ManifestFile output = new ManifestFile(file, (wordCount + paddingWords + 1) * Long.BYTES, ioBytes);
        LogPoint point = manifest.point();
        long[] header = {
            MAGIC,
            Table.packInts(~VERSION, VERSION),
            point.index(),
            point.term(),
            point.logTime(),
            point.position(),
            manifest.digest(),
            manifest.files().getRowCount(),
            manifest.segments().getRowCount(),
            manifest.details().getRowCount(),
            manifest.extents().getRowCount()
        };
        output.writeWords(header, HEADER_WORDS);
        for (Table table : tables) {
            output.writeWords(table.getWords(), table.getWordCount());
        }
        output.writeWords(new long[paddingWords], paddingWords);
        output.writeChecksum();
    }

    /**
     * Reads and verifies a manifest.
     *
     * @throws DamagedFileException if it is damaged
     * @throws StorageException if it has another format version
     */
    static Manifest read(FileHandle file, int ioBytes) {
        long fileBytes = file.getSize();
        if (fileBytes == 0 || fileBytes % FileSystem.BLOCK_BYTES != 0) {
            throw new DamagedFileException(file.getPath(), fileBytes, "the size is not a positive number of blocks");
        }
        ManifestFile input = new ManifestFile(file, fileBytes, ioBytes);
        input.buffer.limit(0);
        Manifest manifest = input.readManifest();
        input.checkSegments(manifest);
        input.checkDetails(manifest);
        return manifest;
    }

    private Manifest readManifest() {
        long[] header = readWords(HEADER_WORDS);
        int version = (int) header[1];
        require(header[0] == MAGIC && header[1] == Table.packInts(~version, version), "invalid magic or version");
        if (version != VERSION) {
            throw new StorageException(
                    "file=%s has version=%d, but supportedVersion=%d".formatted(file.getPath(), version, VERSION));
        }
        int fileCount = toRowCount(header[7]);
        int segmentCount = toRowCount(header[8]);
        int detailsCount = toRowCount(header[9]);
        int extentCount = toRowCount(header[10]);
        long wordCount = HEADER_WORDS
                + (long) fileCount * FILE_COLUMNS
                + (long) segmentCount * (SEGMENT_COLUMNS + EXTENT_COLUMNS)
                + (long) detailsCount * DETAILS_COLUMNS
                + (long) extentCount * EXTENT_COLUMNS;
        int paddingWords = getPaddingWords(wordCount);
        require((wordCount + paddingWords + 1) * Long.BYTES == fileBytes, "the row counts do not match the size");

        Table files = readTable(FILE_COLUMNS, fileCount);
        Table segments = readTable(SEGMENT_COLUMNS, segmentCount);
        Table heads = readTable(EXTENT_COLUMNS, segmentCount);
        Table details = readTable(DETAILS_COLUMNS, detailsCount);
        Table extents = readTable(EXTENT_COLUMNS, extentCount);
        long storedChecksum = readWords(paddingWords + 1)[paddingWords];
        require(storedChecksum == checksum.getValue(), "checksum mismatch");
        LogPoint point = new LogPoint(header[2], header[3], header[4], header[5]);
        return new Manifest(point, header[6], files, segments, details, heads, extents);
    }

    // The checks index the arrays directly: they run at startup, partly in the interpreter.
    private void checkSegments(Manifest manifest) {
        long[] segments = manifest.segments().getWords();
        long[] heads = manifest.heads().getWords();
        boolean isValid = true;
        int detailsCount = 0;
        for (int word = 0, headWord = 0; word < segments.length; word += SEGMENT_COLUMNS, headWord += EXTENT_COLUMNS) {
            isValid &= (word == 0 || segments[word - SEGMENT_COLUMNS + SEGMENT_KEY] < segments[word + SEGMENT_KEY])
                    && segments[word + SEGMENT_FIRST_DETAILS] == detailsCount
                    && heads[headWord + EXTENT_LENGTH_AND_CHECKSUM] >> Integer.SIZE > 0;
            detailsCount += Long.bitCount(segments[word + SEGMENT_PART_MASK]);
        }
        require(isValid && detailsCount == manifest.details().getRowCount(), "inconsistent segment table");
    }

    private void checkDetails(Manifest manifest) {
        long[] details = manifest.details().getWords();
        long[] extents = manifest.extents().getWords();
        int extentCount = manifest.extents().getRowCount();
        boolean isValid = true;
        int extentRow = 0;
        for (int word = DETAILS_LENGTH_AND_FIRST_EXTENT; isValid && word < details.length; word += DETAILS_COLUMNS) {
            long remainingBytes = details[word] >> Integer.SIZE;
            isValid = remainingBytes > 0 && (int) details[word] == extentRow;
            while (remainingBytes > 0 && extentRow < extentCount) {
                long length = extents[extentRow++ * EXTENT_COLUMNS + EXTENT_LENGTH_AND_CHECKSUM] >> Integer.SIZE;
                isValid &= length > 0;
                remainingBytes -= length;
            }
            isValid &= remainingBytes == 0;
        }
        require(isValid && extentRow == extentCount, "inconsistent details or extent table");
    }

    private int toRowCount(long word) {
        require(word >= 0 && word <= MAX_ROW_COUNT, "a row count is out of range");
        return (int) word;
    }

    private Table readTable(int columnCount, int rowCount) {
        return new Table(columnCount, readWords(columnCount * rowCount));
    }

    private long[] readWords(int wordCount) {
        long[] words = new long[wordCount];
        for (int offset = 0; offset < wordCount; ) {
            if (!buffer.hasRemaining()) {
                int length = (int) Math.min(buffer.capacity(), fileBytes - position);
                file.readFully(position, buffer.array(), 0, length);
                position += length;
                checksum.update(buffer.array(), 0, position == fileBytes ? length - Long.BYTES : length);
                buffer.clear().limit(length);
            }
            int count = Math.min(wordCount - offset, buffer.remaining() / Long.BYTES);
            buffer.asLongBuffer().get(words, offset, count);
            buffer.position(buffer.position() + count * Long.BYTES);
            offset += count;
        }
        return words;
    }

    private void writeWords(long[] words, int wordCount) {
        for (int offset = 0; offset < wordCount; ) {
            int count = Math.min(wordCount - offset, buffer.remaining() / Long.BYTES);
            buffer.asLongBuffer().put(words, offset, count);
            buffer.position(buffer.position() + count * Long.BYTES);
            offset += count;
            if (!buffer.hasRemaining()) {
                checksum.update(buffer.array());
                flushBuffer();
            }
        }
    }

    private void writeChecksum() {
        checksum.update(buffer.array(), 0, buffer.position());
        buffer.putLong(checksum.getValue());
        flushBuffer();
    }

    private void flushBuffer() {
        file.write(position, buffer.array(), 0, buffer.position());
        position += buffer.position();
        buffer.clear();
    }

    /** The checksum covers the whole file, so the damage cannot be located within it. */
    private void require(boolean condition, String reason) {
        if (!condition) {
            throw new DamagedFileException(file.getPath(), 0, reason);
        }
    }

    private static int getPaddingWords(long wordCount) {
        return Math.floorMod(-(wordCount + 1), BLOCK_WORDS);
    }
}
