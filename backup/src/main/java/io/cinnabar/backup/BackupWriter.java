package io.cinnabar.backup;

import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.details.ReferencedIds;
import io.cinnabar.engine.image.ImageVersion;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.snapshot.Digests;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.checkpoint.DetailsRecords;
import io.cinnabar.storage.checkpoint.Extent;
import io.cinnabar.storage.file.DiskFileSystem;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.UUID;

/**
 * Writes a state as one backup file. It omits the details that no image refers to, such as those of
 * cancelled bookings: a replica reclaims them only later, and a backup outlives any later erasure.
 */
final class BackupWriter {
    private static final int FRAME_BYTES = 4 << 20;

    private final BackupSource source;
    private final OutputStream output;
    private final BackupProgress progress;
    private final ReferencedIds ids = new ReferencedIds(_ -> true);
    private final ByteWriter frame = new ByteWriter();
    private final long expectedBytes;
    private long stateBytes;
    private long digest;
    private int segmentCount;

    /** Writes all that follows the header, and returns the header. */
    interface BodyWriter {
        BackupHeader writeBody(OutputStream output) throws IOException;
    }

    private BackupWriter(BackupSource source, OutputStream output, BackupProgress progress) {
        this.source = source;
        this.output = output;
        this.progress = progress;
        expectedBytes = source.estimateBytes();
    }

    /** Creates {@code file}, readable only by its owner. It appears only when it is complete, verified and durable. */
    static BackupHeader write(
            BackupSource source, UUID clusterId, boolean isUnauthenticated, Path file, BackupProgress progress)
            throws IOException {
        return writeFile(file, output -> writeBody(source, clusterId, isUnauthenticated, output, progress));
    }

    /** Is {@link #write} for a body from elsewhere. */
    static BackupHeader writeFile(Path file, BodyWriter body) throws IOException {
        Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
        PartialFile.deleteAbandonedFiles(directory);
        if (Files.exists(file)) {
            throw new FileAlreadyExistsException(file.toString(), null, "a backup never overwrites a file");
        }
        try (PartialFile partialFile = PartialFile.create(directory, String.valueOf(file.getFileName()))) {
            FileChannel channel = partialFile.channel();
            OutputStream output = Channels.newOutputStream(channel);
            channel.position(BackupHeader.LENGTH);
            BackupHeader header = body.writeBody(output);
            channel.position(0);
            output.write(header.encode());
            channel.force(true);
            BackupReader.verify(partialFile.path(), (doneBytes, totalBytes) -> {});
            Files.move(partialFile.path(), file);
            new DiskFileSystem(directory).syncDirectory();
            return header;
        }
    }

    static BackupHeader writeBody(
            BackupSource source,
            UUID clusterId,
            boolean isUnauthenticated,
            OutputStream output,
            BackupProgress progress)
            throws IOException {
        BackupWriter writer = new BackupWriter(source, output, progress);
        writer.writeImages();
        writer.writeDetails();
        progress.onProgress(writer.expectedBytes, writer.expectedBytes);
        return new BackupHeader(
                source.getFormatVersion(),
                clusterId,
                isUnauthenticated,
                source.getPoint(),
                source.getCompleteLogTime(),
                writer.digest,
                writer.segmentCount,
                writer.stateBytes);
    }

    private void writeImages() throws IOException {
        StateMachine stateMachine = InventoryStateMachine.create();
        try (Partition partition = new Partition(0)) {
            for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
                source.loadPartition(partitionNumber, partition);
                ids.addPartition(partition, stateMachine);
                segmentCount += partition.getSegmentCount();
                try (ImageVersion version =
                        partition.getImage().capture(source.getPoint().index())) {
                    digest = Digests.addImage(digest, partitionNumber, version.getLength(), version.getHash());
                    frame.writeInt(version.getLength()).writeLong(version.getHash());
                    writeFrame();
                    for (int line = 0; line != ImageVersion.END && version.getLength() > 0; ) {
                        line = version.copyLines(ImageVersion.NO_BASE, line, FRAME_BYTES, frame);
                        writeFrame();
                    }
                    writeFrame();
                    addStateBytes(version.getLength());
                }
            }
        }
    }

    private void writeDetails() throws IOException {
        for (long[] batch = ids.takeIds(FRAME_BYTES); batch.length > 0; batch = ids.takeIds(FRAME_BYTES)) {
            for (int start = 0, end; start < batch.length; start = end) {
                end = source.readRecords(batch, start, FRAME_BYTES, frame);
                if (end == start) {
                    throw new IOException("the checkpoint lacks the details with id=%d".formatted(batch[start]));
                }
                addStateBytes(frame.getLength() - (long) (end - start) * DetailsRecords.HEADER_BYTES);
                writeFrame();
            }
        }
        writeFrame();
    }

    /** Leaves {@link #frame} empty. */
    private void writeFrame() throws IOException {
        int checksum = Extent.computeChecksum(frame.getArray(), 0, frame.getLength());
        output.write(
                new ByteWriter().writeInt(frame.getLength()).writeInt(checksum).finish());
        output.write(frame.getArray(), 0, frame.getLength());
        frame.truncate(0);
    }

    private void addStateBytes(long byteCount) {
        stateBytes += byteCount;
        progress.onProgress(Math.min(stateBytes, expectedBytes), expectedBytes);
    }
}
