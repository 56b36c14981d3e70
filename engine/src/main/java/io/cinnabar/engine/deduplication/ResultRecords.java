package io.cinnabar.engine.deduplication;

import io.cinnabar.engine.image.Image;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.CommandFingerprints;
import io.cinnabar.protocol.TimedIds;

/**
 * The layout of a stored result. Records are not aligned.
 *
 * <pre>
 *  0  i64  the command's first key; in a compact record, the fingerprint
 *  8  i128 request id
 * 24  i64  from the highest bit: a flag for an extension, a flag for a compact record, the {@link IdOrigin}, 44 bits of
 *          retention end, a flag for a long-lived result, and 15 bits for the length after the header
 * 32  i32  the fingerprint's checksum
 * 36       the fingerprint's i32 extension if it is flagged, then the result
 * </pre>
 *
 * A compact record has a timed request id, which identifies it without the key. Its result starts at offset 32.
 */
final class ResultRecords {
    static final int HEADER_BYTES = 36;

    private static final int ID_HIGH_OFFSET = 8;
    private static final int ID_LOW_OFFSET = 16;
    private static final int FIELDS_OFFSET = 24;
    private static final int FINGERPRINT_OFFSET = 32;
    private static final int LONG_LIVED_FLAG = 1 << 15;
    private static final long EXTENSION_FLAG = Long.MIN_VALUE;

    private static final long COMPACT_FLAG = 1L << 62;
    private static final int ORIGIN_SHIFT = 60;
    private static final long LAYOUT_FLAGS = EXTENSION_FLAG | COMPACT_FLAG | (long) IdOrigin.BITS_MASK << ORIGIN_SHIFT;
    private static final int COMPACT_HEADER_BYTES = 32;

    private ResultRecords() {}

    static long packFields(long retentionEnd, boolean isLongLived, int length, IdOrigin origin) {
        return (long) origin.getBits() << ORIGIN_SHIFT
                | retentionEnd << Character.SIZE
                | (isLongLived ? LONG_LIVED_FLAG : 0)
                | length;
    }

    /** Replaces the content of {@code target} by a header, to which the caller appends the result. */
    static void writeHeader(ByteWriter target, long key, long idHigh, long idLow, long fields, int fingerprint) {
        target.truncate(0);
        target.reserve(HEADER_BYTES);
        byte[] array = target.getArray();
        Bytes.putInt(array, FINGERPRINT_OFFSET, fingerprint);
        Bytes.putLong(array, FIELDS_OFFSET, fields);
        Bytes.putLong(array, ID_LOW_OFFSET, idLow);
        Bytes.putLong(array, ID_HIGH_OFFSET, idHigh);
        Bytes.putLong(array, 0, key);
    }

    /** Is {@link #writeHeader} for a compact record. */
    static void writeCompactHeader(ByteWriter target, long idHigh, long idLow, long fields, long fingerprint) {
        writeHeader(target, fingerprint, idHigh, idLow, fields | COMPACT_FLAG, 0);
        target.truncate(COMPACT_HEADER_BYTES);
    }

    /** Directly follows {@link #writeHeader}. */
    static void appendExtension(ByteWriter target, int extension) {
        Bytes.putLong(target.getArray(), FIELDS_OFFSET, (getFields(target) | EXTENSION_FLAG) + Integer.BYTES);
        target.writeInt(extension);
    }

    static long getFields(ByteWriter encoded) {
        return Bytes.getLong(encoded.getArray(), FIELDS_OFFSET);
    }

    static long getFields(Image image, int record) {
        return image.getLong(record + FIELDS_OFFSET);
    }

    static int computeHash(ByteWriter encoded) {
        byte[] array = encoded.getArray();
        return ResultIndex.computeHash(
                Bytes.getLong(array, 0), Bytes.getLong(array, ID_HIGH_OFFSET), Bytes.getLong(array, ID_LOW_OFFSET));
    }

    static long getRetentionEnd(long fields) {
        return (fields & ~LAYOUT_FLAGS) >> Character.SIZE;
    }

    static boolean hasIdentity(Image image, int record, long key, long idHigh, long idLow, IdOrigin origin) {
        return image.getLong(record + ID_LOW_OFFSET) == idLow
                && image.getLong(record + ID_HIGH_OFFSET) == idHigh
                && (image.getLong(record) == key || isCompact(getFields(image, record)))
                && origin.findsRecord((int) (getFields(image, record) >>> ORIGIN_SHIFT) & IdOrigin.BITS_MASK);
    }

    static boolean hasTimedId(Image image, int record) {
        return TimedIds.isTimed(image.getLong(record + ID_HIGH_OFFSET));
    }

    static int computeHash(Image image, int record) {
        return ResultIndex.computeHash(
                image.getLong(record), image.getLong(record + ID_HIGH_OFFSET), image.getLong(record + ID_LOW_OFFSET));
    }

    static long getRetentionEnd(Image image, int record) {
        return getRetentionEnd(getFields(image, record));
    }

    static void setRetentionEnd(Image image, int record, long retentionEnd) {
        long fields = (getFields(image, record) & LAYOUT_FLAGS)
                | retentionEnd << Character.SIZE
                | image.getChar(record + FIELDS_OFFSET);
        for (int index = 0; index < Long.BYTES; index++) { // The field may cross a line.
            image.putByte(record + FIELDS_OFFSET + index, (byte) (fields >>> (index * Byte.SIZE)));
        }
    }

    static boolean isLongLived(long fields) {
        return (fields & LONG_LIVED_FLAG) != 0;
    }

    private static boolean isCompact(long fields) {
        return (fields & COMPACT_FLAG) != 0;
    }

    private static int getHeaderBytes(long fields) {
        return isCompact(fields) ? COMPACT_HEADER_BYTES : HEADER_BYTES;
    }

    static long getFingerprint(Image image, int record) {
        if (isCompact(getFields(image, record))) {
            return image.getLong(record);
        }
        return CommandFingerprints.packFingerprint(
                image.getInt(record + FINGERPRINT_OFFSET),
                hasExtension(image, record) ? image.getInt(record + HEADER_BYTES) : 0);
    }

    private static boolean hasExtension(Image image, int record) {
        return (getFields(image, record) & EXTENSION_FLAG) != 0;
    }

    static int getRecordBytes(long fields) {
        return getHeaderBytes(fields) + ((int) fields & (LONG_LIVED_FLAG - 1));
    }

    static void copyResult(Image image, int record, ByteWriter target) {
        int resultOffset = getHeaderBytes(getFields(image, record)) + (hasExtension(image, record) ? Integer.BYTES : 0);
        int length = getRecordBytes(getFields(image, record)) - resultOffset;
        int offset = target.reserve(length);
        image.getBytes(record + resultOffset, target.getArray(), offset, length);
    }

    static StoredResult read(Image image, int record) {
        ByteWriter result = new ByteWriter(getRecordBytes(getFields(image, record)));
        copyResult(image, record, result);
        return new StoredResult(
                isCompact(getFields(image, record)) ? 0 : image.getLong(record),
                image.getLong(record + ID_HIGH_OFFSET),
                image.getLong(record + ID_LOW_OFFSET),
                (int) getFingerprint(image, record),
                getRetentionEnd(image, record),
                isLongLived(getFields(image, record)),
                result.finish());
    }
}
