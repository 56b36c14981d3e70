package io.cinnabar.engine;

import io.cinnabar.engine.segment.DetailsDescriptor;
import io.cinnabar.engine.segment.DetailsLoader;
import io.cinnabar.engine.segment.DetailsRecords;
import io.cinnabar.engine.segment.SegmentHead;
import io.cinnabar.engine.segment.SegmentInstallation;
import io.cinnabar.engine.segment.SegmentInstaller;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** All bytes of a snapshot on the heap. It stands in for a checkpoint. */
final class StateImage implements DetailsLoader {
    private record SegmentImage(byte[] head, Map<Integer, byte[]> detailsByPart) {}

    private final Map<Long, SegmentImage> segments = new TreeMap<>();

    /** Copies a ready snapshot, and checks each details against its descriptor. */
    StateImage(Snapshot snapshot) {
        for (long key : snapshot.getKeys()) {
            ByteWriter head = new ByteWriter();
            if (!snapshot.copyHead(key, head)) {
                continue;
            }
            SegmentImage segment = new SegmentImage(head.toByteArray(), new HashMap<>());
            for (DetailsDescriptor descriptor : SegmentHead.parseDescriptors(head.getArray(), 0, head.getLength())) {
                ByteWriter details = new ByteWriter();
                int half = descriptor.length() / 2;
                snapshot.copyDetails(key, descriptor.part(), 0, half, details);
                snapshot.copyDetails(key, descriptor.part(), half, descriptor.length() - half, details);
                DetailsRecords.verifyRange(0, details.getArray(), 0, details.getLength(), descriptor.hash());
                segment.detailsByPart().put(descriptor.part(), details.toByteArray());
            }
            segments.put(key, segment);
        }
    }

    long[] getKeys() {
        return segments.keySet().stream().mapToLong(Long::longValue).toArray();
    }

    byte[] getHead(long key) {
        return segments.get(key).head();
    }

    byte[] getDetails(long key, int part) {
        return segments.get(key).detailsByPart().get(part);
    }

    long computeDigest() {
        long digest = 0;
        for (long key : getKeys()) {
            digest =
                    SegmentHead.addToDigest(digest, key, SegmentHead.computeHash(getHead(key), 0, getHead(key).length));
        }
        return digest;
    }

    /** Installs a segment with a random number of leading records non-resident, and the rest in two chunks. */
    void install(SegmentInstaller installer, long key, SplittableRandom random) {
        SegmentInstallation installation = installer.beginInstall(key, getHead(key), 0, getHead(key).length);
        for (DetailsDescriptor descriptor : installation.getDescriptors()) {
            byte[] details = getDetails(key, descriptor.part());
            int start = 0;
            while (start < details.length && random.nextInt(4) > 0) {
                start += Integer.BYTES + Bytes.getInt(details, start);
            }
            int middle = random.nextInt(start, details.length + 1);
            installation.expectSuffix(descriptor.part(), start, DetailsRecords.hashRange(0, details, 0, start));
            installation.writeDetails(descriptor.part(), middle, details, middle, details.length - middle);
            installation.writeDetails(descriptor.part(), start, details, start, middle - start);
        }
        installation.commit();
    }

    @Override
    public void loadPrefix(long key, DetailsDescriptor prefix, Sink sink) {
        sink.write(0, getDetails(key, prefix.part()), 0, prefix.length());
    }
}
