package io.cinnabar.storage.checkpoint;

import static io.cinnabar.storage.checkpoint.Manifest.EXTENT_LENGTH_AND_CHECKSUM;
import static io.cinnabar.storage.checkpoint.Manifest.EXTENT_LOCATION;

import io.cinnabar.storage.LogPoint;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.agrona.collections.Long2LongHashMap;

/** Builds one manifest from a draft, taking from the base whatever the draft lacks. Not thread-safe. */
final class ManifestBuilder {
    /** A new extent sorts as 6 bits of part, 31 bits of details offset and its row in the draft. */
    private static final int ROW_BITS = 26;

    private static final int OFFSET_BITS = 31;

    private final Draft draft;
    private final Manifest base;
    private final Manifest result;
    private final Long2LongHashMap durableLengths;

    private long[] newExtents = new long[16];
    private int newExtentCount;
    private int nextNewExtent;

    /** @param durableLengths the synced length of each file that the draft refers to, by file id */
    ManifestBuilder(Draft draft, Manifest base, Long2LongHashMap durableLengths, LogPoint point, long digest) {
        if (draft.extents.getRowCount() > 1 << ROW_BITS) {
            throw new IllegalStateException("too many extents: extentCount=" + draft.extents.getRowCount());
        }
        this.draft = draft;
        this.base = base;
        this.durableLengths = durableLengths;
        this.result = Manifest.allocate(
                point,
                digest,
                draft.segments.getRowCount(),
                Math.max(draft.versions.getRowCount(), base.details().getRowCount()),
                draft.extents.getRowCount() + base.extents().getRowCount());
    }

    /** Returns a manifest of exactly the draft's segments, all of which must be complete. */
    Manifest buildComplete() {
        for (long key : listKeys(0)) {
            if (!tryAddFromDraft(key)) {
                throw new IllegalStateException("segment key=%x lacks its head or a range of details".formatted(key));
            }
        }
        return addFiles();
    }

    /** Returns a manifest of the draft's complete and durable segments, and of the base's other segments. */
    Manifest buildPartial() {
        long[] keys = listKeys(base.segments().getRowCount());
        for (int i = 0; i < keys.length; i++) {
            if ((i == 0 || keys[i] != keys[i - 1]) && !tryAddFromDraft(keys[i])) {
                int baseIndex = base.segments().findRow(keys[i]);
                if (baseIndex >= 0) {
                    newExtentCount = 0;
                    tryAddWithBaseHead(baseIndex);
                }
            }
        }
        return addFiles();
    }

    private long[] listKeys(int baseKeyCount) {
        int draftKeyCount = draft.segments.getRowCount();
        long[] keys = new long[draftKeyCount + baseKeyCount];
        for (int row = 0; row < draftKeyCount; row++) {
            keys[row] = draft.segments.get(row, Draft.SEGMENT_KEY);
        }
        for (int row = 0; row < baseKeyCount; row++) {
            keys[draftKeyCount + row] = base.segments().get(row, Manifest.SEGMENT_KEY);
        }
        Arrays.sort(keys);
        return keys;
    }

    /** Adds the segment, or adds nothing and returns false. */
    private boolean tryAddFromDraft(long key) {
        int draftRow = draft.findSegment(key);
        if (draftRow == Draft.NO_ROW) {
            return false;
        }
        int detailsCount = result.details().getRowCount();
        int extentCount = result.extents().getRowCount();
        int baseIndex = base.segments().findRow(key);
        collectNewExtents(draftRow);
        boolean isAdded = draft.segments.get(draftRow, Draft.SEGMENT_HEAD_LOCATION) == Draft.HEAD_KEPT
                ? tryAddWithBaseHead(baseIndex)
                : tryAddWithNewHead(draftRow, baseIndex);
        if (!isAdded) {
            result.details().truncate(detailsCount);
            result.extents().truncate(extentCount);
        }
        return isAdded;
    }

    private boolean tryAddWithBaseHead(int baseIndex) {
        long partMask = base.getPartMask(baseIndex);
        for (long remainingMask = partMask; remainingMask != 0; remainingMask &= remainingMask - 1) {
            int part = Long.numberOfTrailingZeros(remainingMask);
            int baseRow = base.findDetails(baseIndex, part);
            if (!tryAddDetails(base.getDetailsVersion(baseRow, part), baseRow)) {
                return false;
            }
        }
        Table segments = base.segments();
        addSegment(
                segments.get(baseIndex, Manifest.SEGMENT_KEY),
                segments.get(baseIndex, Manifest.SEGMENT_HASH),
                partMask);
        copyExtent(base.heads(), baseIndex, result.heads());
        return true;
    }

    private boolean tryAddWithNewHead(int draftRow, int baseIndex) {
        Table segments = draft.segments;
        long location = segments.get(draftRow, Draft.SEGMENT_HEAD_LOCATION);
        if (location == Draft.HEAD_MISSING
                || !isDurable(location, segments.getHighInt(draftRow, Draft.SEGMENT_HEAD_LENGTH_AND_CHECKSUM))) {
            return false;
        }
        int firstVersion = segments.getHighInt(draftRow, Draft.SEGMENT_FIRST_VERSION_AND_COUNT);
        int versionCount = segments.getLowInt(draftRow, Draft.SEGMENT_FIRST_VERSION_AND_COUNT);
        long partMask = 0;
        for (int row = firstVersion; row < firstVersion + versionCount; row++) {
            DetailsVersion version = draft.getVersion(row);
            if (!tryAddDetails(version, base.findPrefix(baseIndex, version))) {
                return false;
            }
            partMask |= 1L << version.part();
        }
        addSegment(segments.get(draftRow, Draft.SEGMENT_KEY), segments.get(draftRow, Draft.SEGMENT_HASH), partMask);
        addExtent(result.heads(), location, segments.get(draftRow, Draft.SEGMENT_HEAD_LENGTH_AND_CHECKSUM));
        return true;
    }

    /** Chains extents from offset 0 to the end, preferring a new extent to one of {@code baseRow}, which may be -1. */
    private boolean tryAddDetails(DetailsVersion version, int baseRow) {
        Table details = result.details();
        int row = details.addRow();
        details.set(row, Manifest.DETAILS_GENERATION, version.generation());
        details.set(row, Manifest.DETAILS_HASH, version.hash());
        details.set(
                row,
                Manifest.DETAILS_LENGTH_AND_FIRST_EXTENT,
                Table.packInts(version.length(), result.extents().getRowCount()));

        int baseExtent = baseRow < 0 ? 0 : base.getFirstExtent(baseRow);
        int baseExtentEnd = baseRow < 0 ? 0 : base.getExtentEnd(baseRow);
        int baseOffset = 0;
        int offset = 0;
        while (offset < version.length()) {
            int draftExtent = findNewExtent(version.part(), offset);
            if (draftExtent != Draft.NO_ROW) {
                addExtent(
                        result.extents(),
                        draft.extents.get(draftExtent, Draft.EXTENT_LOCATION),
                        draft.extents.get(draftExtent, Draft.EXTENT_LENGTH_AND_CHECKSUM));
            } else {
                while (baseExtent < baseExtentEnd && baseOffset < offset) {
                    baseOffset += base.getExtentLength(baseExtent++);
                }
                if (baseExtent == baseExtentEnd || baseOffset != offset) {
                    return false;
                }
                copyExtent(base.extents(), baseExtent, result.extents());
            }
            offset += result.getExtentLength(result.extents().getRowCount() - 1);
        }
        return offset == version.length();
    }

    private void collectNewExtents(int draftRow) {
        Table extents = draft.extents;
        newExtentCount = 0;
        nextNewExtent = 0;
        int row = draft.segments.getLowInt(draftRow, Draft.SEGMENT_LAST_EXTENT);
        for (; row != Draft.NO_ROW; row = extents.getLowInt(row, Draft.EXTENT_PREVIOUS)) {
            int length = extents.getHighInt(row, Draft.EXTENT_LENGTH_AND_CHECKSUM);
            if (isDurable(extents.get(row, Draft.EXTENT_LOCATION), length)) {
                if (newExtentCount == newExtents.length) {
                    newExtents = Arrays.copyOf(newExtents, 2 * newExtentCount);
                }
                int part = extents.getHighInt(row, Draft.EXTENT_PART_AND_OFFSET);
                int offset = extents.getLowInt(row, Draft.EXTENT_PART_AND_OFFSET);
                newExtents[newExtentCount++] = toSortKey(part, offset) << ROW_BITS | row;
            }
        }
        Arrays.sort(newExtents, 0, newExtentCount);
    }

    /** Returns the draft row of a new extent that starts there. Calls must ascend by part and offset. */
    private int findNewExtent(int part, int offset) {
        long sortKey = toSortKey(part, offset);
        while (nextNewExtent < newExtentCount && newExtents[nextNewExtent] >>> ROW_BITS < sortKey) {
            nextNewExtent++;
        }
        if (nextNewExtent < newExtentCount && newExtents[nextNewExtent] >>> ROW_BITS == sortKey) {
            return (int) (newExtents[nextNewExtent] & ((1 << ROW_BITS) - 1));
        }
        return Draft.NO_ROW;
    }

    private boolean isDurable(long location, int length) {
        return (long) Location.getOffset(location) + length <= durableLengths.get(Location.getFileId(location));
    }

    /** Follows the rows of the segment's details. */
    private void addSegment(long key, long hash, long partMask) {
        Table segments = result.segments();
        int row = segments.addRow();
        segments.set(row, Manifest.SEGMENT_KEY, key);
        segments.set(row, Manifest.SEGMENT_HASH, hash);
        segments.set(row, Manifest.SEGMENT_PART_MASK, partMask);
        segments.set(row, Manifest.SEGMENT_FIRST_DETAILS, result.details().getRowCount() - Long.bitCount(partMask));
    }

    /** Lists the files that the added extents are in. */
    private Manifest addFiles() {
        Long2LongHashMap liveBytesById = new Long2LongHashMap(0);
        addLiveBytes(result.heads(), liveBytesById);
        addLiveBytes(result.extents(), liveBytesById);
        SortedMap<Long, Long> sortedLiveBytes = new TreeMap<>(liveBytesById);
        Table files = result.files();
        for (Map.Entry<Long, Long> entry : sortedLiveBytes.entrySet()) {
            long id = entry.getKey();
            int baseRow = base.files().findRow(id);
            int row = files.addRow();
            files.set(row, Manifest.FILE_ID, id);
            files.set(
                    row,
                    Manifest.FILE_LENGTH,
                    baseRow < 0 ? durableLengths.get(id) : base.files().get(baseRow, Manifest.FILE_LENGTH));
            files.set(row, Manifest.FILE_LIVE_BYTES, entry.getValue());
        }
        return result;
    }

    private static void addLiveBytes(Table extents, Long2LongHashMap liveBytesById) {
        for (int row = 0; row < extents.getRowCount(); row++) {
            long id = Location.getFileId(extents.get(row, EXTENT_LOCATION));
            liveBytesById.put(id, liveBytesById.get(id) + extents.getHighInt(row, EXTENT_LENGTH_AND_CHECKSUM));
        }
    }

    private static long toSortKey(int part, int offset) {
        return (long) part << OFFSET_BITS | offset;
    }

    private static void copyExtent(Table source, int sourceRow, Table target) {
        addExtent(target, source.get(sourceRow, EXTENT_LOCATION), source.get(sourceRow, EXTENT_LENGTH_AND_CHECKSUM));
    }

    private static void addExtent(Table target, long location, long lengthAndChecksum) {
        int row = target.addRow();
        target.set(row, EXTENT_LOCATION, location);
        target.set(row, EXTENT_LENGTH_AND_CHECKSUM, lengthAndChecksum);
    }
}
