package io.cinnabar.storage.checkpoint;

import static io.cinnabar.storage.checkpoint.Manifest.EXTENT_LENGTH_AND_CHECKSUM;
import static io.cinnabar.storage.checkpoint.Manifest.EXTENT_LOCATION;

import io.cinnabar.storage.file.DamagedFileException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Reads heads and details with blocking I/O, joining extents that are close on disk into one read. Every extent is
 * verified before it is passed on; a failure is a {@link DamagedFileException}. Not thread-safe: each task needs its own
 * reader, and an open reference to the checkpoint.
 */
public final class CheckpointReader {
    /** Reading this many unneeded bytes costs less than another request to the disk. */
    private static final int MAX_GAP_BYTES = 32 * 1024;

    /** Larger heads are read one at a time in the process: eight of 384 MiB would exhaust the Java heap. */
    private static final int MAX_CONCURRENT_READ_BYTES = 32 << 20;

    private static final Object LARGE_READ_LOCK = new Object();

    private final Checkpoint checkpoint;
    private final Manifest manifest;
    private final CRC32C checksum = new CRC32C();
    private byte[] buffer = new byte[0];

    /** Receives verified bytes, which are valid only during the call. */
    @FunctionalInterface
    public interface BytesConsumer {
        void accept(int index, byte[] array, int offset, int length);
    }

    /** Asks for the bytes {@code [offset, offset + length)} of a part's details, at {@code targetOffset} of a target. */
    public record DetailsRange(int segmentIndex, int part, int offset, int length, int targetOffset) {}

    public CheckpointReader(Checkpoint checkpoint) {
        this.checkpoint = checkpoint;
        this.manifest = checkpoint.getManifest();
    }

    public byte[] readHead(int segmentIndex) {
        byte[][] head = new byte[1][];
        readHeads(
                new int[] {segmentIndex},
                (index, array, offset, length) -> head[0] = Arrays.copyOfRange(array, offset, offset + length));
        return head[0];
    }

    /** Passes each segment's index and head to {@code consumer}, in their order on disk. */
    public void readHeads(int[] segmentIndexes, BytesConsumer consumer) {
        readExtents(
                manifest.heads(),
                segmentIndexes,
                (position, array, offset, length) -> consumer.accept(segmentIndexes[position], array, offset, length));
    }

    public byte[] readDetails(int segmentIndex, int part, int offset, int length) {
        byte[] target = new byte[length];
        readDetails(List.of(new DetailsRange(segmentIndex, part, offset, length, 0)), target);
        return target;
    }

    /** Copies each range into {@code target}. The details of segments with adjacent indexes are close on disk. */
    public void readDetails(List<DetailsRange> ranges, byte[] target) {
        // For each extent to read: its row with the index of its range, and its offset in the details.
        Table pieces = new Table(2, 2 * ranges.size());
        for (int rangeIndex = 0; rangeIndex < ranges.size(); rangeIndex++) {
            addPieces(ranges.get(rangeIndex), rangeIndex, pieces);
        }
        int[] extentRows = new int[pieces.getRowCount()];
        Arrays.setAll(extentRows, piece -> pieces.getHighInt(piece, 0));
        readExtents(manifest.extents(), extentRows, (piece, array, offset, length) -> {
            DetailsRange range = ranges.get(pieces.getLowInt(piece, 0));
            int extentStart = pieces.getLowInt(piece, 1);
            int start = Math.max(extentStart, range.offset());
            int end = Math.min(extentStart + length, range.offset() + range.length());
            int targetOffset = range.targetOffset() + start - range.offset();
            System.arraycopy(array, offset + start - extentStart, target, targetOffset, end - start);
        });
    }

    /** Reads every extent, only to verify it. */
    void verifyChecksums() {
        for (Table extents : List.of(manifest.heads(), manifest.extents())) {
            int[] rows = IntStream.range(0, extents.getRowCount()).toArray();
            readExtents(extents, rows, (position, array, offset, length) -> {});
        }
    }

    private void addPieces(DetailsRange range, int rangeIndex, Table pieces) {
        int detailsRow = manifest.findDetails(range.segmentIndex(), range.part());
        int storedLength = detailsRow < 0 ? 0 : manifest.getDetailsLength(detailsRow);
        if (range.offset() < 0 || range.length() <= 0 || range.length() > storedLength - range.offset()) {
            throw new IllegalArgumentException("%s is empty or exceeds storedLength=%d".formatted(range, storedLength));
        }
        int extentRow = manifest.getFirstExtent(detailsRow);
        for (int extentStart = 0; extentStart < range.offset() + range.length(); extentRow++) {
            int extentEnd = extentStart + manifest.getExtentLength(extentRow);
            if (extentEnd > range.offset()) {
                int piece = pieces.addRow();
                pieces.set(piece, 0, Table.packInts(extentRow, rangeIndex));
                pieces.set(piece, 1, extentStart);
            }
            extentStart = extentEnd;
        }
    }

    /** Passes each extent, with its position in {@code rows}, to {@code consumer}. */
    private void readExtents(Table extents, int[] rows, BytesConsumer consumer) {
        int[] positions = sortPositions(extents, rows);
        int ioBytes = checkpoint.getSettings().ioBytes();
        for (int first = 0; first < positions.length; ) {
            long start = extents.get(rows[positions[first]], EXTENT_LOCATION);
            long end = start;
            int next = first;
            for (; next < positions.length; next++) {
                long location = extents.get(rows[positions[next]], EXTENT_LOCATION);
                long extentEnd = location + extents.getHighInt(rows[positions[next]], EXTENT_LENGTH_AND_CHECKSUM);
                boolean isAdjacent =
                        Location.getFileId(location) == Location.getFileId(start) && location - end <= MAX_GAP_BYTES;
                if (next > first && (!isAdjacent || extentEnd - start > ioBytes)) {
                    break;
                }
                end = Math.max(end, extentEnd);
            }
            int[] runPositions = Arrays.copyOfRange(positions, first, next);
            int byteCount = (int) (end - start);
            synchronized (byteCount > MAX_CONCURRENT_READ_BYTES ? LARGE_READ_LOCK : this) {
                readRun(extents, rows, runPositions, start, byteCount, consumer);
            }
            first = next;
        }
    }

    /** Passes on the extents at {@code positions} of {@code rows}, which lie in the bytes from {@code start}. */
    private void readRun(
            Table extents, int[] rows, int[] positions, long start, int byteCount, BytesConsumer consumer) {
        DataFile file = fillBuffer(start, byteCount);
        for (int position : positions) {
            int row = rows[position];
            long location = extents.get(row, EXTENT_LOCATION);
            int offset = (int) (location - start);
            int length = extents.getHighInt(row, EXTENT_LENGTH_AND_CHECKSUM);
            checksum.reset();
            checksum.update(buffer, offset, length);
            if ((int) checksum.getValue() != extents.getLowInt(row, EXTENT_LENGTH_AND_CHECKSUM)) {
                throw file.reportDamage(
                        Location.getOffset(location), "checksum mismatch in an extent of length=" + length);
            }
            consumer.accept(position, buffer, offset, length);
        }
        // If every reader kept room for the largest head that it has met, they could fill the heap.
        if (buffer.length > checkpoint.getSettings().ioBytes()) {
            buffer = new byte[0];
        }
    }

    private DataFile fillBuffer(long location, int length) {
        DataFile file = checkpoint.getFile(location);
        int offset = Location.getOffset(location);
        if (length > file.getLength() - offset) {
            throw file.reportDamage(offset, "an extent ends beyond fileLength=" + file.getLength());
        }
        if (buffer.length < length) {
            buffer = new byte
                    [Math.max(
                            length,
                            Math.min(2 * length, checkpoint.getSettings().ioBytes()))];
        }
        file.read(offset, buffer, length);
        return file;
    }

    /** Returns the positions in {@code rows} by ascending location, using only primitive sorts. */
    private static int[] sortPositions(Table extents, int[] rows) {
        long[] locations = new long[rows.length];
        for (int i = 0; i < rows.length; i++) {
            locations[i] = extents.get(rows[i], EXTENT_LOCATION);
        }
        long[] sortedLocations = locations.clone();
        Arrays.sort(sortedLocations);
        // A search finds the same rank for equal locations, so the position is the second sort key.
        for (int i = 0; i < rows.length; i++) {
            locations[i] = Table.packInts(Arrays.binarySearch(sortedLocations, locations[i]), i);
        }
        Arrays.sort(locations);
        int[] positions = new int[rows.length];
        for (int i = 0; i < rows.length; i++) {
            positions[i] = (int) locations[i];
        }
        return positions;
    }
}
