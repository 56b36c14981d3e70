package io.cinnabar.recovery.transfer;

import io.cinnabar.engine.SegmentSource;
import io.cinnabar.engine.checkpoint.Descriptors;
import io.cinnabar.engine.segment.DamagedSegmentException;
import io.cinnabar.engine.segment.DetailsDescriptor;
import io.cinnabar.engine.segment.MissingSuffix;
import io.cinnabar.engine.segment.SegmentHead;
import io.cinnabar.engine.segment.SegmentInstallation;
import io.cinnabar.engine.segment.SegmentInstaller;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.recovery.delta.BaseHead;
import io.cinnabar.recovery.message.Query.StoredSegment;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import io.cinnabar.storage.checkpoint.DetailsVersion;
import io.cinnabar.storage.checkpoint.ExtentBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Installs received segments in the engine and writes them to the new checkpoint. Thread-safe. The methods block on the
 * disk, may be repeated, and throw {@link DamagedSegmentException} for bytes that do not match their hash.
 */
final class SegmentSink {
    private final SegmentInstaller installer;
    private final CheckpointWriter writer;
    private final Checkpoint base;
    private final boolean isBaseTrusted;
    private final @Nullable SegmentSource suffixSource;
    private final Map<Long, List<MissingSuffix>> missingSuffixesByKey = new ConcurrentHashMap<>();

    /** @param suffixSource learns of demands for details if heads arrive without them, and is otherwise null */
    SegmentSink(
            SegmentInstaller installer,
            CheckpointWriter writer,
            Checkpoint base,
            boolean isBaseTrusted,
            @Nullable SegmentSource suffixSource) {
        this.suffixSource = suffixSource;
        this.installer = installer;
        this.writer = writer;
        this.base = base;
        this.isBaseTrusted = isBaseTrusted;
    }

    /** Returns what need not be sent of the segment. Does no I/O. */
    StoredSegment describeStored(long key) {
        int segmentIndex = isBaseTrusted ? base.findSegment(key) : -1;
        return segmentIndex < 0
                ? new StoredSegment(key, SegmentHead.ABSENT_HASH, List.of())
                : new StoredSegment(key, base.getHeadHash(segmentIndex), base.listDetails(segmentIndex));
    }

    void installAbsent(long key) {
        installer.installEmpty(key);
    }

    /** Installs {@code baseHead} if it has been read. Otherwise the engine gets it from the checkpoint's loader. */
    void keepUnchanged(StoredSegment stored, @Nullable BaseHead baseHead) {
        writer.keepSegment(stored.key());
        if (baseHead != null) {
            byte[] head = baseHead.getBytes();
            installer
                    .beginInstall(stored.key(), stored.hash(), head, 0, head.length)
                    .commit();
        }
    }

    ExtentBatch openBatch() {
        return writer.openBatch();
    }

    /** Reads a head and its suffixes from {@code body}, and returns the hash of the head. */
    long installInline(StoredSegment stored, ByteReader body, ExtentBatch batch) {
        byte[] array = body.getArray();
        int headLength = body.readInt();
        int headOffset = body.skip(headLength);
        long hash = SegmentHead.computeHash(array, headOffset, headLength);
        install(stored, hash, array, headOffset, headLength, body, batch);
        return hash;
    }

    /**
     * Reads a delta and its suffixes from {@code body}, and returns the hash of the head. Returns {@code ABSENT_HASH},
     * having installed nothing, if the delta yields a wrong head.
     */
    long installDelta(StoredSegment stored, BaseHead baseHead, ByteReader body, ByteWriter head, ExtentBatch batch) {
        long hash = body.readLong();
        head.truncate(0);
        baseHead.applyDelta(readSection(body), head);
        ByteReader suffixes = readSection(body);
        if (SegmentHead.computeHash(head.getArray(), 0, head.getLength()) != hash) {
            return SegmentHead.ABSENT_HASH;
        }
        install(stored, hash, head.getArray(), 0, head.getLength(), suffixes, batch);
        return hash;
    }

    private static ByteReader readSection(ByteReader body) {
        int length = body.readInt();
        return new ByteReader(body.getArray(), body.skip(length), length);
    }

    private void install(
            StoredSegment stored,
            long hash,
            byte[] head,
            int headOffset,
            int headLength,
            ByteReader body,
            ExtentBatch batch) {
        byte[] array = body.getArray();
        SegmentInstallation installation = installer.beginInstall(stored.key(), hash, head, headOffset, headLength);
        List<Range> suffixes = expectSuffixes(installation, stored);
        int suffixesOffset = body.getOffset();
        try {
            for (Range suffix : suffixes) {
                installation.writeDetails(
                        suffix.part(), suffix.offset(), array, body.skip(suffix.length()), suffix.length());
            }
            commit(stored.key(), installation);
        } finally {
            installation.abort();
        }
        for (Range suffix : suffixes) {
            batch.putDetails(stored.key(), suffix.part(), suffix.offset(), array, suffixesOffset, suffix.length());
            suffixesOffset += suffix.length();
        }
        batch.putHead(stored.key(), hash, listVersions(installation), head, headOffset, headLength);
    }

    /** Starts a segment whose details arrive by {@link #writeRange}. {@link #finishLarge} ends it. */
    SegmentInstallation beginInstall(long key, long expectedHash, byte[] head, int offset, int length) {
        SegmentInstallation installation = installer.beginInstall(key, head, offset, length);
        if (installation.getHash() != expectedHash) {
            installation.abort();
            throw new DamagedSegmentException(
                    "the head of key=%x has hash=%x, expected %x".formatted(key, installation.getHash(), expectedHash));
        }
        return installation;
    }

    /** Returns the ranges of details that must arrive with the head, by ascending part. */
    List<Range> expectSuffixes(SegmentInstallation installation, StoredSegment stored) {
        List<Range> suffixes = new ArrayList<>();
        for (DetailsDescriptor descriptor : installation.getDescriptors()) {
            DetailsVersion prefix = stored.findPrefix(descriptor);
            int prefixLength = prefix == null ? 0 : prefix.length();
            long prefixHash = prefix == null ? 0 : prefix.hash();
            if (prefixLength == descriptor.length()) {
                continue;
            }
            if (suffixSource != null) {
                installation.deferSuffix(descriptor.part(), prefixLength, prefixHash, suffixSource);
            } else {
                installation.expectSuffix(descriptor.part(), prefixLength, prefixHash);
                suffixes.add(new Range(descriptor.part(), prefixLength, descriptor.length() - prefixLength));
            }
        }
        return suffixes;
    }

    void writeRange(long key, SegmentInstallation installation, Range range, byte[] source, int sourceOffset) {
        installation.writeDetails(range.part(), range.offset(), source, sourceOffset, range.length());
        writer.putDetails(key, range.part(), range.offset(), source, sourceOffset, range.length());
    }

    /** The head is stored last, because it makes the segment part of the saved progress and must be verified first. */
    void finishLarge(long key, SegmentInstallation installation, byte[] head) {
        commit(key, installation);
        writer.putHead(key, installation.getHash(), listVersions(installation), head, 0, head.length);
    }

    /** Returns, once, the details that an installed segment still lacks. */
    List<MissingSuffix> takeMissingSuffixes(long key) {
        return Objects.requireNonNullElse(missingSuffixesByKey.remove(key), List.of());
    }

    /** Only the first installation of a key takes effect, so only its suffixes are kept. */
    private void commit(long key, SegmentInstallation installation) {
        if (installation.commit() && suffixSource != null) {
            missingSuffixesByKey.put(key, installation.getMissingSuffixes());
        }
    }

    private static List<DetailsVersion> listVersions(SegmentInstallation installation) {
        return Descriptors.toVersions(installation.getDescriptors());
    }
}
