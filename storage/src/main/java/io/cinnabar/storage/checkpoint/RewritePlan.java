package io.cinnabar.storage.checkpoint;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a checkpoint that has the whole state at hand writes: what the base lacks, and what must move so that
 * garbage and extent chains stay bounded and damaged and expired files are replaced. Thread-safe; does no I/O.
 */
public final class RewritePlan {
    /** While garbage is under twice its target, one checkpoint moves at most this fraction of the live bytes. */
    private static final int MOVED_BYTES_DIVISOR = 8;

    /** A file counts as at least this fraction of a full one, which bounds the number of files. */
    private static final int MIN_FILE_DIVISOR = 16;

    private final Checkpoint base;
    private final Manifest manifest;
    private final StoreSettings settings;
    private final boolean[] isFileReplaced;

    /** Bytes of stored heads that changed, minus those that did not, among the heads seen so far. */
    private final AtomicLong changedHeadSurplus;

    /** The bytes {@code [start, end)} of a part's details. */
    public record Range(int start, int end) {}

    public RewritePlan(Checkpoint base) {
        this.base = base;
        this.manifest = base.getManifest();
        this.settings = base.getSettings();
        this.isFileReplaced = new boolean[manifest.files().getRowCount()];
        // The negative start keeps the first few heads from deciding.
        this.changedHeadSurplus = new AtomicLong(-settings.ioBytes());
        selectFiles();
        selectExpiredFiles();
    }

    /**
     * Returns whether to put the head rather than keep the stored one. Call it once for each segment.
     *
     * <p>Keys are hashes, so the heads seen so far are a fair sample. If most of them changed, the others are written
     * too: that at most doubles the bytes, frees the old files at once, and keeps loading sequential.
     */
    public boolean shouldPutHead(long key, long hash) {
        int segmentIndex = base.findSegment(key);
        if (segmentIndex < 0) {
            return true;
        }
        int storedLength = base.getHeadLength(segmentIndex);
        if (base.getHeadHash(segmentIndex) != hash) {
            changedHeadSurplus.addAndGet(storedLength);
            return true;
        }
        return changedHeadSurplus.addAndGet(-storedLength) > 0 || isReplaced(manifest.heads(), segmentIndex);
    }

    /** Returns the size of the chunks in which a long range is best put. */
    public int getMaxExtentBytes() {
        return settings.ioBytes();
    }

    /** Is {@link Checkpoint#findPrefix} of the base. */
    public @Nullable DetailsVersion findPrefix(long key, DetailsVersion version) {
        return base.findPrefix(key, version);
    }

    /** Returns the ranges of the details to put, in ascending order. */
    public List<Range> listRangesToPut(long key, DetailsVersion version) {
        int detailsRow = manifest.findPrefix(base.findSegment(key), version);
        if (detailsRow < 0) {
            return List.of(new Range(0, version.length()));
        }
        int firstMergedExtent = findFirstMergedExtent(detailsRow, version.length());
        List<Range> ranges = new ArrayList<>();
        int offset = 0;
        for (int row = manifest.getFirstExtent(detailsRow); row < firstMergedExtent; row++) {
            int end = offset + manifest.getExtentLength(row);
            if (isReplaced(manifest.extents(), row)) {
                addRange(ranges, offset, end);
            }
            offset = end;
        }
        if (offset < version.length()) {
            addRange(ranges, offset, version.length());
        }
        return ranges;
    }

    /**
     * Returns the extent from which the chain is rewritten together with the new suffix. A chain that is too long loses
     * its last extents, and then each one that is no larger than the merged bytes, so that most rewrites of a byte at
     * least double the size of its extent.
     */
    private int findFirstMergedExtent(int detailsRow, int newLength) {
        int extentEnd = manifest.getExtentEnd(detailsRow);
        int firstSmallExtent = extentEnd;
        while (firstSmallExtent > manifest.getFirstExtent(detailsRow)
                && manifest.getExtentLength(firstSmallExtent - 1) < settings.ioBytes() / 2) {
            firstSmallExtent--;
        }
        int mergedBytes = newLength - manifest.getDetailsLength(detailsRow);
        if (extentEnd - firstSmallExtent + Integer.signum(mergedBytes) <= settings.maxChainLength()) {
            return extentEnd;
        }
        int row = extentEnd;
        while (row > firstSmallExtent
                && (row - firstSmallExtent >= settings.maxChainLength()
                        || manifest.getExtentLength(row - 1) <= mergedBytes)) {
            mergedBytes += manifest.getExtentLength(--row);
        }
        return row;
    }

    /** Selects damaged files, and then the sparsest ones until the garbage is on target or the budget is spent. */
    private void selectFiles() {
        long liveBytes = manifest.getLiveBytes();
        long targetGarbageBytes = liveBytes * settings.garbagePercent() / 100;
        long budgetBytes = getBudgetBytes();
        long garbageBytes = -liveBytes;
        for (int row = 0; row < isFileReplaced.length; row++) {
            garbageBytes += getChargedBytes(row);
        }
        List<Integer> sparsestFirst = IntStream.range(0, isFileReplaced.length)
                .boxed()
                .sorted(Comparator.comparingDouble(row -> (double) getLiveBytes(row) / getChargedBytes(row)))
                .toList();
        for (int row : sparsestFirst) {
            boolean isAffordable = getLiveBytes(row) <= budgetBytes;
            if (base.getFiles().get(row).isDamaged()
                    || garbageBytes > (isAffordable ? targetGarbageBytes : 2 * targetGarbageBytes)) {
                isFileReplaced[row] = true;
                garbageBytes -= getChargedBytes(row) - getLiveBytes(row);
                budgetBytes -= getLiveBytes(row);
            }
        }
    }

    /** These have a budget of their own, so that new garbage cannot defer them for ever. */
    private void selectExpiredFiles() {
        long budgetBytes = getBudgetBytes();
        for (int row = 0; row < isFileReplaced.length && budgetBytes > 0; row++) {
            if (!isFileReplaced[row] && base.getFiles().get(row).isExpired()) {
                isFileReplaced[row] = true;
                budgetBytes -= getLiveBytes(row);
            }
        }
    }

    private long getBudgetBytes() {
        return Math.max(settings.fileBytes(), manifest.getLiveBytes() / MOVED_BYTES_DIVISOR);
    }

    private long getLiveBytes(int fileRow) {
        return manifest.files().get(fileRow, Manifest.FILE_LIVE_BYTES);
    }

    private long getChargedBytes(int fileRow) {
        return Math.max(base.getFiles().get(fileRow).getLength(), settings.fileBytes() / MIN_FILE_DIVISOR);
    }

    private boolean isReplaced(Table extents, int row) {
        int fileRow = manifest.files().findRow(Location.getFileId(extents.get(row, Manifest.EXTENT_LOCATION)));
        return fileRow < 0 || isFileReplaced[fileRow];
    }

    private static void addRange(List<Range> ranges, int start, int end) {
        boolean isContinuation = !ranges.isEmpty() && ranges.getLast().end() == start;
        ranges.add(new Range(isContinuation ? ranges.removeLast().start() : start, end));
    }
}
