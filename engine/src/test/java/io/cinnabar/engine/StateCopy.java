package io.cinnabar.engine;

import io.cinnabar.engine.details.DetailsStore;
import io.cinnabar.engine.details.MemoryDetailsStore;
import io.cinnabar.engine.image.ImageVersion;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.PartitionInstaller;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** All bytes of a {@link ChaoticMachine}'s snapshot on the heap. It stands in for a checkpoint. */
final class StateCopy {
    private record ImageCopy(int length, long hash, ByteWriter chunk) {}

    private final List<ImageCopy> images = new ArrayList<>();
    private final Map<Long, Long> tagsById = new TreeMap<>();

    /** Copies a ready snapshot, and fails if {@code details} lacks any that it refers to. */
    StateCopy(Snapshot snapshot, DetailsStore details) {
        StateMachine stateMachine = new ChaoticMachine();
        try (Partition scratch = new Partition(0)) {
            for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
                ImageVersion version = snapshot.getVersion(partitionNumber);
                ByteWriter chunk = new ByteWriter(0);
                images.add(new ImageCopy(version.getLength(), version.getHash(), chunk));
                if (version.getLength() > 0) {
                    version.copyLines(ImageVersion.NO_BASE, 0, 1 << 30, chunk);
                    snapshot.listDetails(partitionNumber, stateMachine, scratch, (id, length) -> {
                        byte[] bytes = new byte[length];
                        details.read(id, bytes, 0, length).join();
                        tagsById.put(id, Bytes.getLong(bytes, 0));
                    });
                }
            }
        }
    }

    Map<Long, Long> getTagsById() {
        return tagsById;
    }

    DetailsStore createDetailsStore() {
        DetailsStore store = new MemoryDetailsStore();
        tagsById.forEach(
                (id, tag) -> store.append(id, new ByteWriter().writeLong(tag).finish(), 0, Long.BYTES, 0));
        return store;
    }

    void install(PartitionInstaller installer, int partitionNumber) {
        ImageCopy image = images.get(partitionNumber);
        installer.begin(partitionNumber, image.length());
        installer.writeLines(
                partitionNumber, 0, image.chunk().getArray(), 0, image.chunk().getLength());
        installer.commit(partitionNumber, image.hash(), _ -> {});
    }

    void installRemaining(PartitionInstaller installer) {
        for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
            if (installer.isPending(partitionNumber)) {
                install(installer, partitionNumber);
            }
        }
    }
}
