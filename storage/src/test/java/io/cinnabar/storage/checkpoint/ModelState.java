package io.cinnabar.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.storage.LogPoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** An immutable state of random segments, which tests store and compare with what they read back. */
record ModelState(long index, SortedMap<Long, Segment> segments) {
    static final ModelState EMPTY = new ModelState(0, new TreeMap<>());

    private static final int[] PARTS = {0, 5, 63};

    record Details(long generation, byte[] bytes) {}

    record Segment(byte[] head, SortedMap<Integer, Details> details) {
        long getHash() {
            return Arrays.hashCode(head);
        }

        List<DetailsVersion> listVersions() {
            List<DetailsVersion> versions = new ArrayList<>();
            details.forEach((part, value) -> versions.add(new DetailsVersion(
                    part, value.generation(), value.bytes().length, Arrays.hashCode(value.bytes()))));
            return versions;
        }

        byte[] getDetailsBytes(int part) {
            return details.get(part).bytes();
        }
    }

    /** The probabilities of each change to one segment, and the size of appends to details. */
    record Workload(int segmentCount, double changeShare, double compactionShare, int maxAppendBytes) {
        static final Workload SMALL = new Workload(16, 0.7, 0.1, 600);
    }

    ModelState advance(Workload workload, SplittableRandom random) {
        SortedMap<Long, Segment> next = new TreeMap<>(segments);
        for (int number = 0; number < workload.segmentCount(); number++) {
            long key = number * 0x9e3779b97f4a7c15L;
            if (random.nextDouble() >= workload.changeShare()) {
                continue;
            }
            if (random.nextDouble() < workload.compactionShare() / 4) {
                next.remove(key);
                continue;
            }
            SortedMap<Integer, Details> details =
                    next.containsKey(key) ? new TreeMap<>(next.get(key).details()) : new TreeMap<>();
            for (int part : PARTS) {
                if (random.nextInt(4) > 0) {
                    details.put(part, changeDetails(details.get(part), workload, random));
                }
            }
            next.put(key, new Segment(createBytes(20 + random.nextInt(300), random), details));
        }
        return new ModelState(index + 1, next);
    }

    LogPoint getPoint() {
        return new LogPoint(index, index, 1000 * index, 7 * index);
    }

    long getStateBytes() {
        long stateBytes = 0;
        for (Segment segment : segments.values()) {
            stateBytes += segment.head().length
                    + segment.listVersions().stream()
                            .mapToLong(DetailsVersion::length)
                            .sum();
        }
        return stateBytes;
    }

    /** Stores this state as a checkpointer does, and returns the bytes written. */
    long store(CheckpointStore store) {
        CheckpointWriter writer;
        RewritePlan plan;
        try (Checkpoint base = store.acquire()) {
            writer = store.createWriter(base);
            plan = new RewritePlan(base);
        }
        segments.forEach((key, segment) -> {
            if (plan.shouldPutHead(key, segment.getHash())) {
                putHead(writer, key);
            } else {
                writer.keepSegment(key);
            }
            for (DetailsVersion version : segment.listVersions()) {
                for (RewritePlan.Range range : plan.listRangesToPut(key, version)) {
                    putDetails(writer, key, version.part(), range.start(), range.end());
                }
            }
        });
        assertThat(writer.commit(getPoint(), ~index)).isTrue();
        return writer.getWrittenBytes();
    }

    /** Puts what {@code base} lacks of one segment, as a transfer does. */
    void transferSegment(CheckpointWriter writer, Checkpoint base, long key) {
        Segment segment = segments.get(key);
        int segmentIndex = base.findSegment(key);
        if (segmentIndex >= 0 && base.getHeadHash(segmentIndex) == segment.getHash()) {
            writer.keepSegment(key);
            return;
        }
        putHead(writer, key);
        for (DetailsVersion version : segment.listVersions()) {
            DetailsVersion prefix = base.findPrefix(key, version);
            putDetails(writer, key, version.part(), prefix == null ? 0 : prefix.length(), version.length());
        }
    }

    void putHead(CheckpointWriter writer, long key) {
        Segment segment = segments.get(key);
        writer.putHead(key, segment.getHash(), segment.listVersions(), segment.head(), 0, segment.head().length);
    }

    void putDetails(CheckpointWriter writer, long key, int part, int start, int end) {
        writer.putDetails(key, part, start, segments.get(key).getDetailsBytes(part), start, end - start);
    }

    void assertStoredIn(CheckpointStore store) {
        assertThat(store.getDamage()).isNull();
        try (Checkpoint checkpoint = store.acquire()) {
            assertEqualTo(checkpoint);
        }
    }

    void assertEqualTo(Checkpoint checkpoint) {
        assertThat(checkpoint.getPoint()).isEqualTo(getPoint());
        assertThat(checkpoint.getDigest()).isEqualTo(index == 0 ? 0 : ~index);
        assertThat(checkpoint.getSegmentCount()).isEqualTo(segments.size());
        assertThat(checkpoint.getStateBytes()).isEqualTo(getStateBytes());
        segments.keySet().forEach(key -> assertSegmentEqualTo(checkpoint, key));
    }

    void assertSegmentEqualTo(Checkpoint checkpoint, long key) {
        CheckpointReader reader = new CheckpointReader(checkpoint);
        Segment segment = segments.get(key);
        int segmentIndex = checkpoint.findSegment(key);
        assertThat(checkpoint.getHeadHash(segmentIndex)).isEqualTo(segment.getHash());
        assertThat(reader.readHead(segmentIndex)).isEqualTo(segment.head());
        assertThat(checkpoint.listDetails(segmentIndex)).isEqualTo(segment.listVersions());
        segment.details()
                .forEach(
                        (part, details) -> assertThat(reader.readDetails(segmentIndex, part, 0, details.bytes().length))
                                .isEqualTo(details.bytes()));
    }

    private Details changeDetails(Details old, Workload workload, SplittableRandom random) {
        byte[] suffix = createBytes(1 + random.nextInt(workload.maxAppendBytes()), random);
        if (old == null) {
            return new Details(index + 1, suffix);
        }
        boolean isCompacted = random.nextDouble() < workload.compactionShare();
        int keptLength = isCompacted ? old.bytes().length / 2 : old.bytes().length;
        byte[] bytes = Arrays.copyOf(old.bytes(), keptLength + suffix.length);
        System.arraycopy(suffix, 0, bytes, keptLength, suffix.length);
        return new Details(isCompacted ? index + 1 : old.generation(), bytes);
    }

    private static byte[] createBytes(int length, SplittableRandom random) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
