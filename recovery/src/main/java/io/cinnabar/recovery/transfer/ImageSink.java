package io.cinnabar.recovery.transfer;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.details.ReferencedIds;
import io.cinnabar.engine.image.DamagedStateException;
import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.image.ImageVersion;
import io.cinnabar.engine.partition.PartitionInstaller;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.recovery.message.ImageList;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.checkpoint.StoredImage;
import io.cinnabar.storage.file.DamagedFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Installs images in the engine, and adds the received lines to the new checkpoint as one more delta, or writes the
 * image whole if its chain is too long. Thread-safe. The
 * methods block on the disk, and throw {@link DamagedStateException} for an image that does not have its hash.
 */
final class ImageSink {
    private static final Logger LOGGER = LoggerFactory.getLogger(ImageSink.class);

    record Range(int fromLine, int lineCount) {}

    private final PartitionInstaller installer;
    private final CheckpointWriter writer;
    private final Checkpoint base;
    private final ReferencedIds neededDetails;
    private final Supplier<StateMachine> stateMachines;
    private final Queue<StateMachine> idleStateMachines = new ConcurrentLinkedQueue<>();

    /** The caller of {@link #loadBase} holds a reference to {@code base}. */
    ImageSink(
            PartitionInstaller installer,
            CheckpointWriter writer,
            Checkpoint base,
            ReferencedIds neededDetails,
            Supplier<StateMachine> stateMachines) {
        this.stateMachines = stateMachines;
        this.installer = installer;
        this.writer = writer;
        this.base = base;
        this.neededDetails = neededDetails;
    }

    /** Adds a reference to the base, which the caller closes. The transfer must not have ended. */
    Checkpoint retainBase() {
        return base.retain();
    }

    void installEmpty(int partitionNumber) {
        installer.begin(partitionNumber, 0);
        installer.commit(partitionNumber, 0, _ -> {});
        writer.begin(partitionNumber, /* isDelta= */ false);
        writer.finish(partitionNumber, 0, 0);
    }

    /** Loads what the local disk has of an image. If that is all of it, the result has no ranges and is finished. */
    Assembly loadBase(ImageList.Entry image, int rangeLines) {
        StoredImage stored = base.getImage(image.partitionNumber());
        boolean hasBase = stored.length() <= image.length() && tryLoad(image, stored);
        if (!hasBase) {
            installer.begin(image.partitionNumber(), image.length());
        }
        boolean isRewritten = hasBase && stored.isChainTooLong();
        writer.begin(image.partitionNumber(), hasBase && !isRewritten);
        boolean isUnchanged = hasBase && stored.length() == image.length() && stored.hash() == image.hash();
        List<Range> ranges = new ArrayList<>();
        int lineCount = isUnchanged ? 0 : image.length() / Image.LINE_BYTES;
        for (int line = 0; line < lineCount; line += rangeLines) {
            ranges.add(new Range(line, Math.min(rangeLines, lineCount - line)));
        }
        if (isUnchanged) {
            install(image, isRewritten);
            finish(image);
        }
        return new Assembly(image, hasBase ? stored.index() : ImageVersion.NO_BASE, ranges, isRewritten);
    }

    private boolean tryLoad(ImageList.Entry image, StoredImage stored) {
        try {
            installer.begin(image.partitionNumber(), stored, image.length());
            return true;
        } catch (DamagedFileException e) {
            LOGGER.warn("partitionNumber={} is fetched whole: {}", image.partitionNumber(), e.getMessage());
            return false;
        }
    }

    private void install(ImageList.Entry image, boolean isRewritten) {
        StateMachine stateMachine = Objects.requireNonNullElseGet(idleStateMachines.poll(), stateMachines);
        installer.commit(image.partitionNumber(), image.hash(), partition -> {
            neededDetails.addPartition(partition, stateMachine);
            if (isRewritten) {
                writeWholeImage(image.partitionNumber(), partition.getImage());
            }
        });
        idleStateMachines.add(stateMachine);
    }

    private void writeWholeImage(int partitionNumber, Image image) {
        ByteWriter chunk = new ByteWriter();
        try (ImageVersion version = image.capture(writer.getPoint().index())) {
            for (int line = 0; line != ImageVersion.END; chunk.truncate(0)) {
                line = version.copyLines(ImageVersion.NO_BASE, line, StoreSettings.DEFAULT.chunkBytes(), chunk);
                writer.addChunk(partitionNumber, chunk.getArray(), 0, chunk.getLength());
            }
        }
    }

    private void finish(ImageList.Entry image) {
        writer.finish(image.partitionNumber(), image.length(), image.hash());
    }

    /** An image whose base is loaded, and which waits for one chunk for each range. */
    final class Assembly {
        private final ImageList.Entry image;
        private final long baseIndex;
        private final List<Range> ranges;
        private final boolean isRewritten;
        private final AtomicInteger unappliedCount;
        private final AtomicInteger unwrittenCount;

        private Assembly(ImageList.Entry image, long baseIndex, List<Range> ranges, boolean isRewritten) {
            this.image = image;
            this.baseIndex = baseIndex;
            this.ranges = ranges;
            this.isRewritten = isRewritten;
            unappliedCount = new AtomicInteger(ranges.size());
            unwrittenCount = new AtomicInteger(ranges.size());
        }

        int getPartitionNumber() {
            return image.partitionNumber();
        }

        long getBaseIndex() {
            return baseIndex;
        }

        List<Range> getRanges() {
            return ranges;
        }

        /**
         * Returns whether this chunk finished the image. Requests need not wait for the disk, and the checkpoint gets
         * only a verified image, so the engine comes first.
         */
        boolean addChunk(byte[] array, int offset, int byteCount) {
            installer.writeLines(image.partitionNumber(), writer.getPoint().index(), array, offset, byteCount);
            if (unappliedCount.decrementAndGet() == 0) {
                install(image, isRewritten);
            }
            if (!isRewritten) {
                writer.addChunk(image.partitionNumber(), array, offset, byteCount);
            }
            boolean isLast = unwrittenCount.decrementAndGet() == 0;
            if (isLast) {
                finish(image);
            }
            return isLast;
        }
    }
}
