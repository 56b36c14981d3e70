package io.cinnabar.engine.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.engine.image.DamagedStateException;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.image.ImageVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionTests {
    private final State state = new State();
    private final IndexBuffer index = new IndexBuffer();

    @AfterEach
    void closeState() {
        state.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 40, 1_000})
    void segmentsKeepTheirRootsAndIndexes(int keyCount) {
        Random random = new Random(keyCount);
        Map<Long, Integer> expectedRoots = new HashMap<>();
        List<Segment> views = new ArrayList<>();
        for (long key = 0; views.size() < keyCount; key += Partition.COUNT) {
            views.add(state.getSegment(key));
        }
        for (int step = 0; step < 10_000; step++) {
            Segment segment = views.get(random.nextInt(keyCount));
            int root = segment.getRoot();
            segment.wrapIndex(1, index);
            assertThat(root).isEqualTo(expectedRoots.getOrDefault(segment.getKey(), Image.NULL));
            assertThat(index.getLength() == 0 ? Image.NULL : index.getInt(0)).isEqualTo(root);
            if (root != Image.NULL) {
                segment.getImage().free(root, 1);
                expectedRoots.remove(segment.getKey());
            }
            int newRoot = random.nextBoolean() ? Image.NULL : segment.getImage().allocate(1);
            if (root != Image.NULL || newRoot != Image.NULL) {
                segment.setRoot(newRoot);
            }
            if (newRoot != Image.NULL) {
                segment.resizeIndex(1, 1 + random.nextInt(500), 0, index);
                index.putInt(0, newRoot);
                expectedRoots.put(segment.getKey(), newRoot);
            }
        }

        try (Partition copy = new Partition(0)) {
            copy.load(state.getPartition(0).getImage().capture(1));
            Map<Long, Integer> loadedRoots = new HashMap<>();
            copy.forEachSegment(segment -> loadedRoots.put(segment.getKey(), segment.getRoot()));
            assertThat(loadedRoots).isEqualTo(expectedRoots);
        }
    }

    @Test
    void resizedIndexKeepsItsPrefixAndClosingFreesIt() {
        Segment shared = state.getSharedSegment(5);
        shared.setRoot(shared.getImage().allocate(1));
        shared.resizeIndex(0, 64, 0, index);
        index.putLong(0, 1);
        index.putLong(8, 2);
        shared.resizeIndex(0, 4_096, 8, index);
        assertThat(List.of(index.getLong(0), index.getLong(8), index.getLong(4_088)))
                .containsExactly(1L, 0L, 0L);

        state.close();
        assertThat(state.getUsage(0).allocatedBytes()).isZero();
    }

    @Test
    void partitionWithAWrongHashStaysPending() {
        Segment segment = state.getSegment(7);
        segment.setRoot(segment.getImage().allocate(1));
        ImageVersion version = segment.getImage().capture(1);
        try (State target = new State()) {
            PartitionInstaller installer =
                    new PartitionInstaller(target, new ChainLoader(target), 1, _ -> {}, () -> {});
            List<Integer> installed = new ArrayList<>();
            installer.whenInstalled(7, () -> installed.add(target.getSegment(7).getRoot()));

            installer.begin(7, version.getLength());
            assertThatThrownBy(() -> installer.commit(7, version.getHash(), _ -> {}))
                    .isInstanceOf(DamagedStateException.class);
            assertThat(installer.isPending(7)).isTrue();

            installer.begin(7, version.getLength());
            version.copyTo(target.getPartition(7).getImage());
            installer.commit(7, version.getHash(), _ -> {});
            assertThat(installed).containsExactly(segment.getRoot());
        }
    }
}
