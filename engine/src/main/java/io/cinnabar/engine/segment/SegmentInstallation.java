package io.cinnabar.engine.segment;

import io.cinnabar.engine.SegmentSource;
import io.cinnabar.protocol.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One segment on its way into the engine, invisible until {@link #commit}. All its details start out non-resident; for
 * those whose bytes are at hand, call {@link #expectSuffix} and then {@link #writeDetails}.
 *
 * <p>Thread-safe. Once it is committed or aborted, or the engine is closed, every call does nothing.
 */
public final class SegmentInstallation {
    private final SegmentInstaller installer;
    private final SegmentMemory memory;
    private final DetailsLoader loader;
    private final long key;
    private final long hash;
    private final List<DetailsDescriptor> descriptors;
    private final List<MissingSuffix> missingSuffixes = new ArrayList<>();
    private @Nullable Segment staged;

    SegmentInstallation(
            SegmentInstaller installer,
            SegmentMemory memory,
            DetailsLoader loader,
            long key,
            long hash,
            byte[] head,
            int offset,
            int length) {
        this.installer = installer;
        this.memory = memory;
        this.loader = loader;
        this.key = key;
        this.descriptors = SegmentHead.parseDescriptors(head, offset, length);
        this.hash = hash;
    }

    /** Returns the hash of the head, for the caller to compare with the one that it expects. */
    public long getHash() {
        return hash;
    }

    public List<DetailsDescriptor> getDescriptors() {
        return descriptors;
    }

    /**
     * Announces that the part's details from {@code prefixLength} on will be written. Only the prefix, whose hash is
     * {@code prefixHash}, stays non-resident. Pass 0 and 0 to supply all the details.
     */
    public synchronized void expectSuffix(int part, int prefixLength, long prefixHash) {
        DetailsDescriptor whole = getDescriptor(part);
        Details details = stagePrefix(whole, prefixLength, prefixHash);
        if (details != null) {
            details.reserveSuffix(whole.length());
        }
    }

    /**
     * Is {@link #expectSuffix} for a non-empty suffix that is written only after the commit, through {@link
     * #getMissingSuffixes}. No snapshot may be opened until all of an engine's are complete.
     *
     * @param source learns, on any thread, that requests wait for the suffix
     */
    public synchronized void deferSuffix(int part, int prefixLength, long prefixHash, SegmentSource source) {
        DetailsDescriptor whole = getDescriptor(part);
        Details details = stagePrefix(whole, Objects.checkIndex(prefixLength, whole.length()), prefixHash);
        if (details != null) {
            MissingSuffix suffix = new MissingSuffix(
                    memory, details, whole.length() - prefixLength, whole.hash() - prefixHash, source);
            details.appendGap(suffix);
            missingSuffixes.add(suffix);
        }
    }

    /** Returns the deferred suffixes, which must be written if {@link #commit} returns true. */
    public synchronized List<MissingSuffix> getMissingSuffixes() {
        return List.copyOf(missingSuffixes);
    }

    /** Copies a chunk of an expected suffix. Chunks may have any size and order, and may repeat. */
    public synchronized void writeDetails(int part, int detailsOffset, byte[] source, int sourceOffset, int length) {
        if (staged != null) {
            Details details = staged.getDetails(part);
            if (details == null) {
                throw new IllegalStateException("no suffix is expected for key=%x part=%d".formatted(key, part));
            }
            details.writeSuffix(detailsOffset, source, sourceOffset, length);
        }
    }

    /**
     * Verifies the suffixes, makes the segment visible and resumes the requests that wait for it.
     *
     * @return false if another installation of the key came first, or the engine is closed
     * @throws DamagedSegmentException if a suffix does not match the head; the installation is then aborted
     */
    public boolean commit() {
        if (!memory.enter()) {
            return false;
        }
        try {
            Segment segment = takeStaged();
            return segment != null && publish(segment);
        } finally {
            memory.exit();
        }
    }

    public void abort() {
        Segment segment = takeStaged();
        if (segment != null) {
            segment.free();
        }
    }

    synchronized void stageParts(byte[] head, int offset) {
        long partMask = Bytes.getLong(head, offset + SegmentHead.PART_MASK_OFFSET);
        long detailsMask = Bytes.getLong(head, offset + SegmentHead.DETAILS_MASK_OFFSET);
        if ((partMask & ~memory.getPartMask()) != 0 || (detailsMask & ~memory.getDetailsPartMask()) != 0) {
            throw new DamagedSegmentException("key=%x has partMask=%x and detailsMask=%x, outside the layout"
                    .formatted(key, partMask, detailsMask));
        }
        Segment segment = Segment.createEmpty(key, memory);
        PartDirectory.setFormatVersion(segment.getDirectory(), head[offset]);
        int lengthPosition = offset + SegmentHead.getLengthsOffset(detailsMask);
        int partPosition = offset + SegmentHead.getPartsOffset(partMask, detailsMask);
        for (long mask = partMask; mask != 0; mask &= mask - 1, lengthPosition += Integer.BYTES) {
            int part = Long.numberOfTrailingZeros(mask);
            int partLength = Bytes.getInt(head, lengthPosition);
            segment.reallocatePart(part, partLength);
            SegmentMemory.copyIn(head, partPosition, segment.getPartAddress(part), partLength);
            partPosition += partLength;
        }
        staged = segment;
    }

    private @Nullable Details stagePrefix(DetailsDescriptor whole, int prefixLength, long prefixHash) {
        if (prefixLength < 0 || prefixLength > whole.length()) {
            throw new IllegalArgumentException("prefixLength=%d is outside %s".formatted(prefixLength, whole));
        }
        if (staged == null) {
            return null;
        }
        DetailsDescriptor prefix = new DetailsDescriptor(whole.part(), whole.generation(), prefixLength, prefixHash);
        Details details = new Details(memory, key, prefix, loader);
        staged.setDetails(whole.part(), details);
        return details;
    }

    private boolean publish(Segment segment) {
        boolean isPublished = false;
        try {
            long detailsBytes = 0;
            for (DetailsDescriptor descriptor : descriptors) {
                Details details = segment.getDetails(descriptor.part());
                if (details == null) {
                    segment.setDetails(descriptor.part(), new Details(memory, key, descriptor, loader));
                } else if (!details.hasGaps()) {
                    details.verifySuffix(descriptor.hash());
                }
                detailsBytes += descriptor.length();
            }
            isPublished = installer.publish(segment, hash, detailsBytes);
            return isPublished;
        } finally {
            if (!isPublished) {
                segment.free();
            }
        }
    }

    private synchronized @Nullable Segment takeStaged() {
        Segment segment = staged;
        staged = null;
        installer.forget(this);
        return segment;
    }

    private DetailsDescriptor getDescriptor(int part) {
        for (DetailsDescriptor descriptor : descriptors) {
            if (descriptor.part() == part) {
                return descriptor;
            }
        }
        throw new IllegalArgumentException("key=%x has no details in part=%d".formatted(key, part));
    }
}
