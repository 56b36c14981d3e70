package io.cinnabar.recovery.source;

import io.cinnabar.engine.segment.DetailsDescriptor;
import io.cinnabar.engine.segment.SegmentHead;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.recovery.delta.DeltaEncoder;
import io.cinnabar.recovery.message.Query;
import io.cinnabar.recovery.message.Query.DetailsChunk;
import io.cinnabar.recovery.message.Query.DetailsQuery;
import io.cinnabar.recovery.message.Query.KeysQuery;
import io.cinnabar.recovery.message.Query.RangeQuery;
import io.cinnabar.recovery.message.Query.SegmentKind;
import io.cinnabar.recovery.message.Query.SegmentsQuery;
import io.cinnabar.recovery.message.Query.SnapshotQuery;
import io.cinnabar.recovery.message.Query.StoredSegment;
import java.util.Arrays;
import java.util.List;

/** Answers queries from a ready snapshot. It knows nothing of peers or leases, so any consumer of state can use it. */
public final class SnapshotEncoder {
    /** A segment up to this multiple of a query's size limit is sent whole, alone in its response. */
    private static final int MAX_INLINE_FACTOR = 2;

    private SnapshotEncoder() {}

    /**
     * Appends the body of the response. May block on the local disk.
     *
     * @throws MalformedMessageException if the query is outside the snapshot
     */
    public static void encode(Snapshot snapshot, SnapshotQuery query, ByteWriter target) {
        switch (query) {
            case KeysQuery keys -> encodeKeys(snapshot.getKeys(), keys, target);
            case SegmentsQuery segments -> encodeSegments(snapshot, segments, target);
            case RangeQuery range -> encodeRange(snapshot, range, target);
            case DetailsQuery details -> {
                for (DetailsChunk chunk : details.chunks()) {
                    encodeRange(
                            snapshot,
                            new RangeQuery(
                                    query.snapshotIndex(), chunk.key(), chunk.part(), chunk.offset(), chunk.length()),
                            target);
                }
            }
        }
    }

    private static void encodeKeys(long[] keys, KeysQuery query, ByteWriter target) {
        int position = Arrays.binarySearch(keys, query.firstKey());
        int start = position < 0 ? -position - 1 : position;
        int count = Math.min(query.maxCount(), keys.length - start);
        target.writeBoolean(start + count == keys.length).writeInt(count);
        int offset = target.reserve(count * Long.BYTES);
        for (int index = 0; index < count; index++) {
            Bytes.putLong(target.getArray(), offset + index * Long.BYTES, keys[start + index]);
        }
    }

    private static void encodeSegments(Snapshot snapshot, SegmentsQuery query, ByteWriter target) {
        int bodyOffset = target.getLength();
        ByteWriter scratch = new ByteWriter();
        long maxInlineBytes = Math.min((long) MAX_INLINE_FACTOR * query.maxBytes(), Query.MAX_RESPONSE_BYTES);
        for (StoredSegment stored : query.segments()) {
            int usedBytes = target.getLength() - bodyOffset;
            long availableBytes = usedBytes == 0 ? maxInlineBytes : query.maxBytes() - usedBytes;
            if (availableBytes <= 0
                    || !encodeSegment(
                            snapshot,
                            stored,
                            query.includesDetails(),
                            availableBytes,
                            maxInlineBytes,
                            scratch,
                            target)) {
                return;
            }
        }
    }

    /** Returns false, having appended nothing, if the segment needs a response with more room. */
    private static boolean encodeSegment(
            Snapshot snapshot,
            StoredSegment stored,
            boolean includesDetails,
            long availableBytes,
            long maxInlineBytes,
            ByteWriter scratch,
            ByteWriter target) {
        long key = stored.key();
        if (stored.hash() != SegmentHead.ABSENT_HASH && stored.hash() == snapshot.getHash(key)) {
            target.writeEnum(SegmentKind.UNCHANGED);
            return true;
        }
        int headLength = snapshot.getHeadLength(key);
        if (headLength == 0) {
            target.writeEnum(SegmentKind.ABSENT);
            return true;
        }
        if (headLength > maxInlineBytes) {
            encodeLargeSegment(snapshot, key, headLength, target);
            return true;
        }
        int segmentOffset = target.getLength();
        boolean isDelta = stored.signature().hasRemaining();
        List<DetailsDescriptor> allDescriptors =
                isDelta ? encodeDelta(snapshot, stored, scratch, target) : encodeHead(snapshot, key, target);
        List<DetailsDescriptor> descriptors = includesDetails ? allDescriptors : List.of();
        long suffixBytes = 0;
        for (DetailsDescriptor descriptor : descriptors) {
            suffixBytes += descriptor.length() - stored.getPrefixLength(descriptor);
        }
        long segmentBytes = target.getLength() - segmentOffset + suffixBytes;
        if (segmentBytes > availableBytes) {
            target.truncate(segmentOffset);
            if (segmentBytes > maxInlineBytes) {
                encodeLargeSegment(snapshot, key, headLength, target);
            }
            return segmentBytes > maxInlineBytes;
        }
        if (isDelta) {
            target.writeInt((int) suffixBytes);
        }

        for (DetailsDescriptor descriptor : descriptors) {
            int prefixLength = stored.getPrefixLength(descriptor);
            if (prefixLength < descriptor.length()) {
                snapshot.copyDetails(key, descriptor.part(), prefixLength, descriptor.length() - prefixLength, target);
            }
        }
        return true;
    }

    private static List<DetailsDescriptor> encodeHead(Snapshot snapshot, long key, ByteWriter target) {
        int headOffset = target.writeEnum(SegmentKind.INLINE).reserve(Integer.BYTES) + Integer.BYTES;
        snapshot.copyHead(key, target);
        int headLength = target.getLength() - headOffset;
        Bytes.putInt(target.getArray(), headOffset - Integer.BYTES, headLength);
        return SegmentHead.parseDescriptors(target.getArray(), headOffset, headLength);
    }

    private static List<DetailsDescriptor> encodeDelta(
            Snapshot snapshot, StoredSegment stored, ByteWriter head, ByteWriter target) {
        head.truncate(0);
        snapshot.copyHead(stored.key(), head);
        target.writeEnum(SegmentKind.DELTA).writeLong(snapshot.getHash(stored.key()));
        int deltaOffset = target.reserve(Integer.BYTES) + Integer.BYTES;
        DeltaEncoder.encode(
                head.getArray(), head.getLength(), stored.signature().array(), target);
        Bytes.putInt(target.getArray(), deltaOffset - Integer.BYTES, target.getLength() - deltaOffset);
        return SegmentHead.parseDescriptors(head.getArray(), 0, head.getLength());
    }

    private static void encodeLargeSegment(Snapshot snapshot, long key, int headLength, ByteWriter target) {
        target.writeEnum(SegmentKind.LARGE).writeInt(headLength).writeLong(snapshot.getHash(key));
    }

    private static void encodeRange(Snapshot snapshot, RangeQuery query, ByteWriter target) {
        try {
            if (query.part() == RangeQuery.HEAD) {
                snapshot.copyHead(query.key(), query.offset(), query.length(), target);
            } else {
                snapshot.copyDetails(query.key(), query.part(), query.offset(), query.length(), target);
            }
        } catch (IndexOutOfBoundsException e) {
            throw new MalformedMessageException(query + " is outside the segment: " + e.getMessage());
        }
    }
}
