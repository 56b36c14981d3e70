package io.cinnabar.engine.checkpoint;

import io.cinnabar.engine.segment.DamagedSegmentException;
import io.cinnabar.engine.segment.DetailsRecords;
import io.cinnabar.engine.segment.SegmentHead;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointReader;
import io.cinnabar.storage.checkpoint.CheckpointReader.DetailsRange;
import io.cinnabar.storage.checkpoint.DetailsVersion;
import io.cinnabar.storage.file.DamagedFileException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * One pass over the stored segments in key order. Its position is a key, so each step may see a newer checkpoint and no
 * old files are held between steps. Used by one task at a time.
 */
final class ScrubCursor {
    private final int stepBytes;
    private final DetailsBatch batch;

    /** The unverified details of the segment {@link #lastKey}, if they exceed one step. */
    private final ArrayDeque<DetailsVerifier> largeDetails = new ArrayDeque<>();

    private long lastKey;
    private boolean isStarted;
    private boolean isFinished;

    ScrubCursor(int stepBytes) {
        this.stepBytes = stepBytes;
        this.batch = new DetailsBatch(stepBytes);
    }

    boolean isFinished() {
        return isFinished;
    }

    /**
     * Verifies about {@code stepBytes} with blocking I/O, and returns how many.
     *
     * @throws DamagedFileException for the first damage found; the next step continues after these bytes
     */
    long runStep(Checkpoint checkpoint) {
        if (!largeDetails.isEmpty()) {
            return verifyChunk(checkpoint, largeDetails.remove());
        }
        int start = isStarted ? checkpoint.findFirstSegmentAfter(lastKey) : 0;
        isStarted = true;
        if (start == checkpoint.getSegmentCount()) {
            isFinished = true;
            verifyDigest(checkpoint);
            return 0;
        }
        batch.clear();
        long headBytes = 0;
        int end = start;
        while (end < checkpoint.getSegmentCount()
                && headBytes + batch.getLength() < stepBytes
                && largeDetails.isEmpty()) {
            if (!batch.tryAdd(checkpoint, end)) {
                checkpoint.listDetails(end).forEach(version -> largeDetails.add(new DetailsVerifier(version, 0, 0)));
            }
            headBytes += checkpoint.getHeadLength(end);
            lastKey = checkpoint.getKey(end++);
        }
        CheckpointReader reader = new CheckpointReader(checkpoint);
        reader.readHeads(
                IntStream.range(start, end).toArray(),
                (index, array, offset, length) ->
                        verifySegment(checkpoint, index, () -> verifyHead(checkpoint, index, array, offset, length)));
        batch.read(reader);
        for (DetailsRange range : batch.getRanges()) {
            long hash = Objects.requireNonNull(checkpoint.findDetails(range.segmentIndex(), range.part()))
                    .hash();
            verifySegment(
                    checkpoint,
                    range.segmentIndex(),
                    () -> DetailsRecords.verifyRange(0, batch.getArray(), range.targetOffset(), range.length(), hash));
        }
        return headBytes + batch.getLength();
    }

    /** Skips details that a newer checkpoint has replaced, whose bytes were verified as they were written. */
    private long verifyChunk(Checkpoint checkpoint, DetailsVerifier verifier) {
        DetailsVersion expected = verifier.getExpected();
        int segmentIndex = checkpoint.findSegment(lastKey);
        DetailsVersion stored = segmentIndex < 0 ? null : checkpoint.findDetails(segmentIndex, expected.part());
        if (stored == null || !expected.isPrefixOf(stored)) {
            return 0;
        }
        int length = Math.min(stepBytes, expected.length() - verifier.getOffset());
        byte[] chunk = new CheckpointReader(checkpoint)
                .readDetails(segmentIndex, expected.part(), verifier.getOffset(), length);
        verifySegment(checkpoint, segmentIndex, () -> verifier.addChunk(chunk, 0, length));
        if (verifier.getOffset() < expected.length()) {
            largeDetails.addFirst(verifier);
        }
        return length;
    }

    private static void verifyHead(Checkpoint checkpoint, int segmentIndex, byte[] array, int offset, int length) {
        if (SegmentHead.computeHash(array, offset, length) != checkpoint.getHeadHash(segmentIndex)) {
            throw new DamagedSegmentException("the head does not match its hash");
        }
        if (!Descriptors.toVersions(SegmentHead.parseDescriptors(array, offset, length))
                .equals(checkpoint.listDetails(segmentIndex))) {
            throw new DamagedSegmentException("the head and the manifest name different details");
        }
    }

    private static void verifyDigest(Checkpoint checkpoint) {
        long digest = 0;
        for (int segmentIndex = 0; segmentIndex < checkpoint.getSegmentCount(); segmentIndex++) {
            digest = SegmentHead.addToDigest(
                    digest, checkpoint.getKey(segmentIndex), checkpoint.getHeadHash(segmentIndex));
        }
        if (digest != checkpoint.getDigest()) {
            throw checkpoint.createInconsistency(
                    "the hashes add up to digest=%x, expected %x".formatted(digest, checkpoint.getDigest()));
        }
    }

    private static void verifySegment(Checkpoint checkpoint, int segmentIndex, Runnable verification) {
        try {
            verification.run();
        } catch (DamagedSegmentException e) {
            throw checkpoint.reportDamage(segmentIndex, String.valueOf(e.getMessage()));
        }
    }
}
