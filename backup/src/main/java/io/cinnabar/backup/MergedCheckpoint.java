package io.cinnabar.backup;

import io.cinnabar.engine.checkpoint.CheckpointLoader;
import io.cinnabar.engine.details.MemoryDetailsStore;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.DetailsRecords;
import io.cinnabar.storage.checkpoint.DetailsRun;
import io.cinnabar.storage.checkpoint.Extent;
import io.cinnabar.storage.checkpoint.MissingRecordHandler;
import io.cinnabar.storage.checkpoint.StoredImage;
import io.cinnabar.storage.file.DamagedFileException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest checkpoint of several replicas of which every image has an intact copy. Details are immutable, so each
 * record comes from any checkpoint that has it, whatever its index.
 */
final class MergedCheckpoint implements StoredState {
    private static final Logger LOGGER = LoggerFactory.getLogger(MergedCheckpoint.class);

    private final List<Checkpoint> copies;
    private final List<NavigableMap<Long, DetailsRun>> runsByCopy = new ArrayList<>();
    private final MemoryDetailsStore addedDetails = new MemoryDetailsStore();
    private final ByteWriter buffer = new ByteWriter();
    private Checkpoint checkpoint = Checkpoint.createEmpty();
    private List<StoredImage> images = Collections.nCopies(Partition.COUNT, StoredImage.NONE);

    /** Verifies the images, with blocking I/O. The state is empty if no checkpoint is usable. */
    MergedCheckpoint(List<Checkpoint> checkpoints) {
        copies = checkpoints.stream()
                .filter(copy -> copy.getPoint().index() > 0)
                .sorted(Comparator.comparingLong(copy -> -copy.getPoint().index()))
                .toList();
        for (Checkpoint copy : copies) {
            NavigableMap<Long, DetailsRun> runsById = new TreeMap<>();
            copy.getDetailsRuns().forEach(run -> runsById.put(run.getFirstId(), run));
            runsByCopy.add(runsById);
        }
        for (Checkpoint candidate : copies) {
            List<StoredImage> intactImages = isDisputed(candidate) ? List.of() : findIntactImages(candidate);
            if (intactImages.size() == Partition.COUNT) {
                checkpoint = candidate;
                images = intactImages;
                break;
            }
        }
    }

    @Override
    public Checkpoint getCheckpoint() {
        return checkpoint;
    }

    @Override
    public void loadPartition(int partitionNumber, Partition target) {
        CheckpointLoader.loadPartition(images.get(partitionNumber), target, buffer);
    }

    /** Stops before a record of which no copy is intact. */
    @Override
    public int readRecords(long[] ids, int fromIndex, int maxBytes, ByteWriter target) {
        int nextIndex = fromIndex;
        for (int previousIndex = -1;
                previousIndex < nextIndex && nextIndex < ids.length && target.getLength() < maxBytes; ) {
            previousIndex = nextIndex;
            nextIndex = readFromOneCopy(ids, nextIndex, maxBytes, target);
        }
        return nextIndex;
    }

    private int readFromOneCopy(long[] ids, int fromIndex, int maxBytes, ByteWriter target) {
        if (addedDetails.readRecord(ids[fromIndex], target)) {
            return fromIndex + 1;
        }
        for (NavigableMap<Long, DetailsRun> runsById : runsByCopy) {
            Map.Entry<Long, DetailsRun> floor = runsById.floorEntry(ids[fromIndex]);
            // The first record is read alone, so that each damaged one costs one block and not a bulk read.
            if (floor != null
                    && readIntactPrefix(floor.getValue(), ids, fromIndex, fromIndex + 1, maxBytes, target)
                            > fromIndex) {
                return readIntactPrefix(floor.getValue(), ids, fromIndex + 1, ids.length, maxBytes, target);
            }
        }
        return fromIndex;
    }

    /** Supplies details of which no checkpoint has an intact copy. */
    void addDetails(long id, byte[] details) {
        addedDetails.append(id, details, 0, details.length, Extent.computeChecksum(details, 0, details.length));
    }

    private int readIntactPrefix(
            DetailsRun run, long[] ids, int fromIndex, int toIndex, int maxBytes, ByteWriter target) {
        int offset = target.getLength();
        try {
            return run.readRecords(ids, fromIndex, toIndex, maxBytes, target, buffer, MissingRecordHandler.STRICT);
        } catch (DamagedFileException _) {
            int nextIndex = fromIndex;
            for (; offset < target.getLength(); nextIndex++) {
                offset += DetailsRecords.getRecordBytes(target.getArray(), offset);
            }
            return nextIndex;
        }
    }

    /** A replica may have diverged without learning of it, so a digest needs more copies than all others at its index. */
    private boolean isDisputed(Checkpoint candidate) {
        long index = candidate.getPoint().index();
        long totalCount =
                copies.stream().filter(copy -> copy.getPoint().index() == index).count();
        boolean isDisputed = 2L * listCopies(candidate).size() <= totalCount;
        if (isDisputed) {
            LOGGER.warn("a checkpoint at index={} is ignored, because at least as many have another digest", index);
        }
        return isDisputed;
    }

    private List<Checkpoint> listCopies(Checkpoint original) {
        return copies.stream()
                .filter(copy -> copy.getPoint().index() == original.getPoint().index()
                        && copy.getDigest() == original.getDigest())
                .toList();
    }

    /** Returns the images before the first that has no intact copy. */
    private List<StoredImage> findIntactImages(Checkpoint candidate) {
        List<StoredImage> intactImages = new ArrayList<>();
        while (intactImages.size() < Partition.COUNT) {
            Optional<StoredImage> image = listCopies(candidate).stream()
                    .map(copy -> copy.getImage(intactImages.size()))
                    .filter(this::isIntact)
                    .findFirst();
            if (image.isEmpty()) {
                break;
            }
            intactImages.add(image.get());
        }
        return intactImages;
    }

    private boolean isIntact(StoredImage image) {
        try (Partition partition = new Partition(0)) {
            CheckpointLoader.loadPartition(image, partition, buffer);
            return !image.equals(StoredImage.NONE);
        } catch (DamagedFileException e) {
            LOGGER.warn("a checkpoint is damaged: {}", e.getMessage());
            return false;
        }
    }
}
