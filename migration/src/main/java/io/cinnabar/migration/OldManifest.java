package io.cinnabar.migration;

import io.cinnabar.protocol.Bytes;
import io.cinnabar.replica.storage.UnconvertedData;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import java.util.zip.CRC32C;

/**
 * The manifest of a checkpoint of release 0.1, in 64-bit words. An extent is a head, or up to 1 MiB of details.
 *
 * <pre>
 * header    magic; ~version:version; index; term; log time; position; digest; row counts of the tables but heads
 * files     id; length; live bytes
 * segments  key; head hash; mask of the parts with details; first details row
 * heads     an extent per segment: file id &lt;&lt; 30 | offset; length:CRC-32C
 * details   generation; hash; length:first extent row
 * extents   as for heads, by segment, part and offset
 * trailer   zeros; CRC-32C of all preceding bytes
 * </pre>
 */
final class OldManifest {
    static final String NAME = UnconvertedData.OLD_MANIFEST_NAME;

    private static final long MAGIC = 0x54464e4d_424e4e43L;
    private static final int VERSION = 1;
    private static final int HEADER_WORDS = 11;
    private static final int FILE_WORDS = 3;
    private static final int SEGMENT_WORDS = 4;
    private static final int DETAILS_WORDS = 3;
    private static final int EXTENT_WORDS = 2;
    private static final int OFFSET_BITS = 30;

    record Extent(long fileId, int offset, int length, int checksum) {}

    private final byte[] content;
    private final int segmentsWord;
    private final int headsWord;
    private final int extentsWord;

    OldManifest(FileSystem fileSystem) {
        content = fileSystem.readFile(NAME);
        if (content.length < FileSystem.BLOCK_BYTES || getWord(0) != MAGIC || !hasValidChecksum()) {
            throw new DamagedFileException(fileSystem.getPath(NAME), 0, "invalid size, magic or checksum");
        }
        if ((int) getWord(1) != VERSION) {
            throw new StorageException("file=%s has version=%d, but supportedVersion=%d"
                    .formatted(fileSystem.getPath(NAME), (int) getWord(1), VERSION));
        }
        segmentsWord = HEADER_WORDS + (int) getWord(7) * FILE_WORDS;
        headsWord = segmentsWord + getSegmentCount() * SEGMENT_WORDS;
        extentsWord = headsWord + getSegmentCount() * EXTENT_WORDS + (int) getWord(9) * DETAILS_WORDS;
    }

    LogPoint getPoint() {
        return new LogPoint(getWord(2), getWord(3), getWord(4), getWord(5));
    }

    int getSegmentCount() {
        return (int) getWord(8);
    }

    int getDetailsExtentCount() {
        return (int) getWord(10);
    }

    long getKey(int segmentRow) {
        return getWord(segmentsWord + segmentRow * SEGMENT_WORDS);
    }

    Extent getHeadExtent(int segmentRow) {
        return decodeExtent(headsWord + segmentRow * EXTENT_WORDS);
    }

    Extent getDetailsExtent(int extentRow) {
        return decodeExtent(extentsWord + extentRow * EXTENT_WORDS);
    }

    private Extent decodeExtent(int word) {
        long location = getWord(word);
        long lengthAndChecksum = getWord(word + 1);
        return new Extent(
                location >>> OFFSET_BITS,
                (int) location & ((1 << OFFSET_BITS) - 1),
                (int) (lengthAndChecksum >>> Integer.SIZE),
                (int) lengthAndChecksum);
    }

    private boolean hasValidChecksum() {
        CRC32C checksum = new CRC32C();
        checksum.update(content, 0, content.length - Long.BYTES);
        return checksum.getValue() == Bytes.getLong(content, content.length - Long.BYTES);
    }

    private long getWord(int word) {
        return Bytes.getLong(content, word * Long.BYTES);
    }
}
