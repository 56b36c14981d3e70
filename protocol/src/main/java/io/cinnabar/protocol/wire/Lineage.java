package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The identity of a committed log. After a forced vote or a rollback of all replicas, indexes and terms are used again,
 * and only a comparison of lineages tells the two histories apart. Each element is a fact about the log, so a lineage
 * that lacks some terms conflicts with no other lineage of the same history. Immutable.
 *
 * @param starts the first entries of the committed terms, in ascending order
 * @param end the last entry that is known to be committed
 */
public record Lineage(List<TermStart> starts, Point end) {
    public static final Lineage EMPTY = new Lineage(List.of(), Point.ORIGIN);

    /** Beyond it old terms are dropped, first those that cannot have begun a fork. */
    public static final int MAX_TERM_COUNT = 1024;

    public static final int MAX_ENCODED_BYTES = Integer.BYTES + MAX_TERM_COUNT * 5 * Long.BYTES + 3 * Long.BYTES;

    private static final Comparator<TermStart> BY_INDEX =
            Comparator.comparingLong(start -> start.point().index());

    /** A log entry, whose {@code logTime} may be {@link #UNKNOWN_TIME}. */
    public record Point(long index, long term, long logTime) {
        public static final long UNKNOWN_TIME = 0;
        public static final Point ORIGIN = new Point(0, 0, UNKNOWN_TIME);

        /** Neither terms nor log times decrease along a log. */
        boolean isConsistentWith(Point other) {
            return (index > other.index || isAtMost(other)) && (other.index > index || other.isAtMost(this));
        }

        private boolean isAtMost(Point other) {
            return term <= other.term && (logTime <= other.logTime || other.logTime == UNKNOWN_TIME);
        }

        static Point decode(ByteReader reader) {
            return new Point(reader.readLong(), reader.readLong(), reader.readLong());
        }

        ByteWriter encode(ByteWriter writer) {
            return writer.writeLong(index).writeLong(term).writeLong(logTime);
        }
    }

    /**
     * The first entry of a term.
     *
     * @param previousTerm the term of the entry before it
     * @param termId drawn at random by the term's leader; 0 before cluster version 8. See {@link #createId}.
     */
    public record TermStart(Point point, long previousTerm, long termId) {
        /**
         * Returns an id whose lowest bit is {@code isContinuation}.
         *
         * @param isContinuation whether the leader has caught up since its start. A fork begins with one that has not.
         */
        public static long createId(long randomBits, boolean isContinuation) {
            return (randomBits << 1) | (isContinuation ? 1 : 0);
        }

        boolean mayBeginFork() {
            return (termId & 1) == 0;
        }

        Point getPreviousPoint() {
            return new Point(point.index() - 1, previousTerm, Point.UNKNOWN_TIME);
        }

        static TermStart decode(ByteReader reader) {
            return new TermStart(Point.decode(reader), reader.readLong(), reader.readLong());
        }

        void encode(ByteWriter writer) {
            point.encode(writer).writeLong(previousTerm).writeLong(termId);
        }
    }

    public Lineage {
        starts = List.copyOf(starts);
    }

    /** Returns the lineage of a log of which only the committed entry {@code point} is known. */
    public static Lineage fromPoint(Point point) {
        return new Lineage(List.of(), point);
    }

    public static Lineage fromStart(TermStart start) {
        return new Lineage(List.of(start), start.point());
    }

    /** Returns whether neither history can be a prefix of the other. */
    public boolean conflictsWith(Lineage other) {
        if (!canContain(other.end)) {
            return true;
        }
        for (TermStart start : other.starts) {
            if (!canContain(start)) {
                return true;
            }
        }
        return false;
    }

    private boolean canContain(TermStart start) {
        int index = Collections.binarySearch(starts, start, BY_INDEX);
        return index >= 0
                ? starts.get(index).equals(start)
                : canContain(start.point()) && canContain(start.getPreviousPoint());
    }

    private boolean canContain(Point point) {
        int count = countStartsThrough(point.index());
        return point.isConsistentWith(end)
                && (count == 0 || point.isConsistentWith(starts.get(count - 1).point()))
                && (count == starts.size()
                        || (point.isConsistentWith(starts.get(count).point())
                                && point.isConsistentWith(starts.get(count).getPreviousPoint())));
    }

    private int countStartsThrough(long logIndex) {
        int index = Collections.binarySearch(starts, new TermStart(new Point(logIndex, 0, 0), 0, 0), BY_INDEX);
        return index >= 0 ? index + 1 : -index - 1;
    }

    /**
     * Returns the union with {@code other}, which must not {@linkplain #conflictsWith conflict}. The result has the same
     * {@code starts} object unless a term is new.
     */
    public Lineage merge(Lineage other) {
        List<TermStart> merged = starts;
        if (other.starts.stream().anyMatch(start -> Collections.binarySearch(starts, start, BY_INDEX) < 0)) {
            NavigableMap<Long, TermStart> startsByIndex = new TreeMap<>();
            starts.forEach(start -> startsByIndex.put(start.point().index(), start));
            other.starts.forEach(start -> startsByIndex.put(start.point().index(), start));
            List<TermStart> pruned = pruneTerms(List.copyOf(startsByIndex.values()));
            merged = pruned.equals(starts) ? starts : pruned;
        }
        return new Lineage(merged, other.end.index() > end.index() ? other.end : end);
    }

    /** Keeps the last half of the limit, and of the older terms first those that may have begun a fork, and the latest. */
    private static List<TermStart> pruneTerms(List<TermStart> all) {
        if (all.size() <= MAX_TERM_COUNT) {
            return all;
        }
        int olderCount = all.size() - MAX_TERM_COUNT / 2;
        Stream<TermStart> older = all.subList(0, olderCount).stream()
                .sorted(Comparator.comparing(TermStart::mayBeginFork).thenComparing(BY_INDEX))
                .skip(all.size() - MAX_TERM_COUNT)
                .sorted(BY_INDEX);
        return Stream.concat(older, all.subList(olderCount, all.size()).stream())
                .toList();
    }

    /** Returns the history that ends at {@code point}, without the terms that follow or contradict that entry. */
    public Lineage truncateAt(Point point) {
        return new Lineage(
                starts.stream()
                        .filter(start ->
                                start.point().index() <= point.index() && point.isConsistentWith(start.point()))
                        .toList(),
                point);
    }

    /** Returns a summary with at most the last {@code termCount} terms. A holder of the whole lineage can compare it. */
    public Lineage limitTerms(int termCount) {
        return new Lineage(selectLast(starts, termCount), end);
    }

    private static List<TermStart> selectLast(List<TermStart> starts, int count) {
        return starts.size() <= count ? starts : starts.subList(starts.size() - count, starts.size());
    }

    public static Lineage decode(ByteReader reader) {
        List<TermStart> starts = reader.readList(TermStart::decode);
        Point end = Point.decode(reader);
        long previousIndex = 0;
        for (TermStart start : starts) {
            if (start.point().index() <= previousIndex) {
                throw new MalformedMessageException("a term starts at index=%d, expected an index above %d"
                        .formatted(start.point().index(), previousIndex));
            }
            previousIndex = start.point().index();
        }
        if (starts.size() > MAX_TERM_COUNT || end.index() < previousIndex) {
            throw new MalformedMessageException("a lineage has termCount=%d through index=%d, and ends at index=%d"
                    .formatted(starts.size(), previousIndex, end.index()));
        }
        return new Lineage(starts, end);
    }

    /** Writes a list of {@code i64 index, term, logTime, previousTerm, termId}, and then {@code i64 index, term, logTime}. */
    public ByteWriter encode(ByteWriter writer) {
        return end.encode(writer.writeList(starts, TermStart::encode));
    }
}
