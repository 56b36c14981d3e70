package io.cinnabar.engine.checkpoint;

import io.cinnabar.engine.segment.SegmentHead;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import io.cinnabar.storage.checkpoint.DetailsVersion;
import io.cinnabar.storage.checkpoint.RewritePlan;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Copies segments from a snapshot to a writer in bounded steps, which may end inside a large segment. Several cursors
 * share the keys. Each is used by one task at a time.
 */
final class SnapshotCursor {
    /** Claiming runs of keys keeps neighbouring keys adjacent on disk. */
    private static final int KEYS_PER_CLAIM = 16;

    private final Job job;
    private final int stepBytes;
    private final ByteWriter buffer = new ByteWriter(0);
    private final ArrayDeque<PendingRange> pendingRanges = new ArrayDeque<>();
    private int keyIndex;
    private int claimEnd;
    private long digest;
    private boolean isFinished;

    /** What the cursors of one checkpoint share. */
    record Job(Snapshot snapshot, long[] keys, AtomicInteger nextKeyIndex, RewritePlan plan, CheckpointWriter writer) {}

    /** A range of the current segment's details, with the verifier of the bytes that the store has never had. */
    private record PendingRange(
            int part, int start, int end, @Nullable DetailsVerifier verifier) {}

    SnapshotCursor(Job job, int stepBytes) {
        this.job = job;
        this.stepBytes = stepBytes;
    }

    /** Returns the sum of this cursor's segments in the digest. */
    long getDigest() {
        return digest;
    }

    boolean isFinished() {
        return isFinished;
    }

    /** Processes about {@code stepBytes}, and returns how many. Unchanged heads count, since they cost a copy. */
    long runStep() {
        long processedBytes = 0;
        while (processedBytes < stepBytes) {
            if (!pendingRanges.isEmpty()) {
                processedBytes += copyChunk(job.keys()[keyIndex]);
            } else if (keyIndex < claimEnd || claimKeys()) {
                processedBytes += copyHead(job.keys()[keyIndex]);
            } else {
                isFinished = true;
                break;
            }
            if (pendingRanges.isEmpty()) {
                job.snapshot().release(job.keys()[keyIndex++]);
            }
        }
        return processedBytes;
    }

    private boolean claimKeys() {
        keyIndex = job.nextKeyIndex().getAndAdd(KEYS_PER_CLAIM);
        claimEnd = Math.min(keyIndex + KEYS_PER_CLAIM, job.keys().length);
        return keyIndex < claimEnd;
    }

    private int copyHead(long key) {
        int length = job.snapshot().getHeadLength(key);
        if (length == 0) {
            return 0;
        }
        // If every cursor kept room for the largest head that it has met, they could fill the heap.
        ByteWriter target = length > stepBytes ? new ByteWriter(length) : buffer;
        target.truncate(0);
        job.snapshot().copyHead(key, target);
        byte[] head = target.getArray();
        long hash = SegmentHead.computeHash(head, 0, length);
        digest = SegmentHead.addToDigest(digest, key, hash);
        List<DetailsVersion> versions = Descriptors.toVersions(SegmentHead.parseDescriptors(head, 0, length));
        if (job.plan().shouldPutHead(key, hash)) {
            job.writer().putHead(key, hash, versions, head, 0, length);
        } else {
            job.writer().keepSegment(key);
        }
        for (DetailsVersion version : versions) {
            for (RewritePlan.Range range : job.plan().listRangesToPut(key, version)) {
                pendingRanges.add(new PendingRange(
                        version.part(), range.start(), range.end(), createVerifier(key, version, range)));
            }
        }
        return length;
    }

    /** Returns null for a range that only moves stored bytes, since its ends need not be record boundaries. */
    private @Nullable DetailsVerifier createVerifier(long key, DetailsVersion version, RewritePlan.Range range) {
        if (range.end() < version.length()) {
            return null;
        }
        DetailsVersion prefix = range.start() == 0 ? null : job.plan().findPrefix(key, version);
        return prefix == null
                ? new DetailsVerifier(version, 0, 0)
                : new DetailsVerifier(version, prefix.length(), prefix.hash());
    }

    private int copyChunk(long key) {
        PendingRange range = pendingRanges.remove();
        int length = Math.min(range.end() - range.start(), job.plan().getMaxExtentBytes());
        int end = range.start() + length;
        buffer.truncate(0);
        job.snapshot().copyDetails(key, range.part(), range.start(), length, buffer);
        DetailsVerifier verifier = range.verifier();
        if (verifier != null && verifier.getOffset() < end) {
            verifier.addChunk(buffer.getArray(), verifier.getOffset() - range.start(), end - verifier.getOffset());
        }
        job.writer().putDetails(key, range.part(), range.start(), buffer.getArray(), 0, length);
        if (end < range.end()) {
            pendingRanges.addFirst(new PendingRange(range.part(), end, range.end(), verifier));
        }
        return length;
    }
}
