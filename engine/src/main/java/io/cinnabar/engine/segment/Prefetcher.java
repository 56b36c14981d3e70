package io.cinnabar.engine.segment;

import io.cinnabar.engine.AccessHints;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.table.IndexProbe;
import io.cinnabar.engine.table.KeyedHash;
import io.cinnabar.engine.table.RecordTable;
import io.cinnabar.protocol.Envelope;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Loads the memory that a group of requests will access, one level of indirection at a time. A request alone has about
 * 15 dependent cache misses of 300 ns; in a group, the misses of a level overlap and take about 14 ns each.
 *
 * <p>Confined to one thread. No other thread may write the declared parts from {@link #addRequest} to {@link #load}.
 */
public final class Prefetcher implements AccessHints {
    /** Enough for a stored result or a booking. */
    private static final int RECORD_BYTES = 48;

    /** The processor detects a longer sequential access by itself. */
    private static final int MAX_APPEND_BYTES = 512;

    private static final int SWEEP_BYTES = 24;

    /** A segment that recurs within about this many others has its small parts in the cache. */
    private static final int RECENT_SEGMENT_COUNT = 64;

    private final StateMachine stateMachine;
    private final CacheLines lines = new CacheLines();
    private final IndexProbe probe = new IndexProbe();
    private final int[] recentSegmentIds = new int[RECENT_SEGMENT_COUNT];

    /** Directory entries, each with a byte count. */
    private final PairList partHints = new PairList();

    /** Directory entries, each with the hash of an id. */
    private final PairList lookupHints = new PairList();

    private final PairList insertionHints = new PairList();

    /** Segment ids, each with {@code part << 32 | byteCount}. */
    private final PairList detailsHints = new PairList();

    // The access whose hints are being received.
    private int segmentId;
    private long directory;
    private long availableMask;
    private boolean isRecent;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private int sum;

    public Prefetcher(StateMachine stateMachine) {
        this.stateMachine = stateMachine;
    }

    /** Adds a valid request's access to the segment at {@code keyIndex}, except for the parts in {@code busyMask}. */
    public void addRequest(
            int id, Segment segment, long busyMask, byte[] array, int offset, int keyIndex, boolean isCommand) {
        select(id, segment, (Envelope.getPartMask(array, offset, keyIndex) | 1L << Envelope.HEADER_PART) & ~busyMask);
        isRecent = recentSegmentIds[id & (RECENT_SEGMENT_COUNT - 1)] == id;
        recentSegmentIds[id & (RECENT_SEGMENT_COUNT - 1)] = id;
        stateMachine.listAccesses(array, offset, keyIndex, isCommand, this);
    }

    public void addSweep(int id, Segment segment, long busyMask) {
        select(id, segment, ~busyMask);
        isRecent = false;
        addParts(availableMask, SWEEP_BYTES);
    }

    /** Loads what was added since the last call. {@code segmentsById} must have all those segments. */
    public void load(@Nullable Segment[] segmentsById) {
        lines.load();
        listParts();
        listInsertions();
        listLookups();
        loadDetails(segmentsById);
        lines.load();
        listDetailsEnds(segmentsById);
        listRecords();
        lines.load();
        partHints.clear();
        lookupHints.clear();
        insertionHints.clear();
        detailsHints.clear();
    }

    @Override
    public void addParts(long partMask, int byteCount) {
        for (long mask = isRecent ? 0 : partMask & availableMask; mask != 0; mask &= mask - 1) {
            addEntry(partHints, Long.numberOfTrailingZeros(mask), byteCount);
        }
    }

    @Override
    public void addLookup(int part, long idHigh, long idLow) {
        addTable(lookupHints, part, idHigh, idLow);
    }

    @Override
    public void addInsertion(int part, long idHigh, long idLow) {
        addTable(insertionHints, part, idHigh, idLow);
    }

    @Override
    public void addDetails(int part, int byteCount) {
        if ((availableMask >>> part & 1) != 0) {
            detailsHints.add(segmentId, (long) part << Integer.SIZE | Math.clamp(byteCount, 0, MAX_APPEND_BYTES));
        }
    }

    private void select(int id, Segment segment, long partMask) {
        segmentId = id;
        directory = segment.getDirectory();
        availableMask = partMask & segment.getUsedPartMask();
    }

    private void addTable(PairList hints, int part, long idHigh, long idLow) {
        if (((availableMask & PartDirectory.INDEXED_PART_MASK) >>> part & 1) != 0) {
            addEntry(hints, part, KeyedHash.hashId(idHigh, idLow));
        }
    }

    private void addEntry(PairList hints, int part, long argument) {
        long entry = PartDirectory.getEntry(directory, part & (Long.SIZE - 1));
        hints.add(entry, argument);
        lines.add(entry);
    }

    private void listParts() {
        for (int hint = 0; hint < partHints.getCount(); hint++) {
            long entry = partHints.getFirst(hint);
            lines.addRange(PartDirectory.getAddress(entry), Math.min(PartDirectory.getLength(entry), (int)
                    partHints.getSecond(hint)));
        }
    }

    private void listInsertions() {
        for (int hint = 0; hint < insertionHints.getCount(); hint++) {
            long entry = insertionHints.getFirst(hint);
            listTable(entry, insertionHints.getSecond(hint));
            int length = PartDirectory.getLength(entry);
            lines.addRange(
                    PartDirectory.getAddress(entry) + length,
                    Math.min(RECORD_BYTES, PartDirectory.getCapacity(entry) - length));
        }
    }

    private void listLookups() {
        for (int hint = 0; hint < lookupHints.getCount(); hint++) {
            listTable(lookupHints.getFirst(hint), lookupHints.getSecond(hint));
        }
    }

    private void listTable(long entry, long idHash) {
        int indexLength = PartDirectory.getIndexLength(entry);
        if (indexLength == 0) {
            lines.addRange(
                    PartDirectory.getAddress(entry),
                    Math.min(PartDirectory.getLength(entry), RecordTable.MAX_SCAN_BYTES));
        } else {
            lines.add(PartDirectory.getAddress(entry));
            lines.add(PartDirectory.getIndexAddress(entry) + IndexProbe.getBucketOffset(idHash, indexLength));
        }
    }

    private void listRecords() {
        for (int hint = 0; hint < lookupHints.getCount(); hint++) {
            long entry = lookupHints.getFirst(hint);
            int indexLength = PartDirectory.getIndexLength(entry);
            if (indexLength > 0) {
                int offset = probe.getRecordOffset(
                        lookupHints.getSecond(hint), PartDirectory.getIndexAddress(entry), indexLength);
                lines.addRange(
                        PartDirectory.getAddress(entry) + offset,
                        Math.min(RECORD_BYTES, PartDirectory.getLength(entry) - offset));
            }
        }
    }

    private void loadDetails(@Nullable Segment[] segmentsById) {
        int loaded = 0;
        for (int hint = 0; hint < detailsHints.getCount(); hint++) {
            Details details = getDetails(segmentsById, hint);
            loaded += details == null ? 0 : details.getLength();
        }
        sum += loaded;
    }

    private void listDetailsEnds(@Nullable Segment[] segmentsById) {
        for (int hint = 0; hint < detailsHints.getCount(); hint++) {
            Details details = getDetails(segmentsById, hint);
            if (details != null) {
                details.listAppendLines((int) detailsHints.getSecond(hint), lines);
            }
        }
    }

    private @Nullable Details getDetails(@Nullable Segment[] segmentsById, int hint) {
        return Objects.requireNonNull(segmentsById[(int) detailsHints.getFirst(hint)])
                .getDetails((int) (detailsHints.getSecond(hint) >>> Integer.SIZE));
    }

    private static final class PairList {
        private long[] words = new long[8];
        private int wordCount;

        void add(long first, long second) {
            if (wordCount == words.length) {
                words = Arrays.copyOf(words, 2 * wordCount);
            }
            words[wordCount] = first;
            words[wordCount + 1] = second;
            wordCount += 2;
        }

        int getCount() {
            return wordCount >> 1;
        }

        long getFirst(int index) {
            return words[2 * index];
        }

        long getSecond(int index) {
            return words[2 * index + 1];
        }

        void clear() {
            wordCount = 0;
        }
    }
}
