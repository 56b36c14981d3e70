package io.cinnabar.server.backup;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointReader;
import io.cinnabar.storage.checkpoint.CheckpointReader.DetailsRange;
import io.cinnabar.storage.checkpoint.DetailsVersion;
import io.cinnabar.storage.file.DiskFileSystem;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;

/** Writes a stored checkpoint as one backup file. */
final class BackupWriter {
    /** Neighbouring segments are neighbours on disk, so reading them together makes the reads large. */
    private static final int BATCH_BYTES = 16 * 1024 * 1024;

    private BackupWriter() {}

    /** Creates {@code file}, readable only by its owner. It appears only when it is complete, verified and durable. */
    static BackupHeader write(
            Checkpoint checkpoint, UUID clusterId, boolean isUnauthenticated, Path file, BackupProgress progress)
            throws IOException {
        if (Files.exists(file)) {
            throw new FileAlreadyExistsException(file.toString(), null, "a backup never overwrites a file");
        }
        Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
        Path partialFile = Files.createTempFile(directory, file.getFileName() + ".", ".partial");
        try {
            BackupHeader header;
            try (FileChannel channel = FileChannel.open(partialFile, StandardOpenOption.WRITE);
                    OutputStream output = Channels.newOutputStream(channel)) {
                channel.position(BackupHeader.LENGTH);
                header = writeSegments(checkpoint, clusterId, isUnauthenticated, output, progress);
                channel.position(0);
                output.write(header.encode());
                channel.force(true);
            }
            BackupReader.verify(partialFile, (doneBytes, totalBytes) -> {});
            Files.move(partialFile, file);
            new DiskFileSystem(directory).syncDirectory();
            return header;
        } finally {
            Files.deleteIfExists(partialFile);
        }
    }

    private static BackupHeader writeSegments(
            Checkpoint checkpoint,
            UUID clusterId,
            boolean isUnauthenticated,
            OutputStream output,
            BackupProgress progress)
            throws IOException {
        CheckpointReader reader = new CheckpointReader(checkpoint);
        BufferedOutputStream bufferedOutput = new BufferedOutputStream(output, BATCH_BYTES);
        PurgedSegmentWriter writer = new PurgedSegmentWriter(checkpoint.getPoint(), bufferedOutput);
        ByteWriter batch = new ByteWriter();
        long doneBytes = 0;
        for (int start = 0, end = 0; start < checkpoint.getSegmentCount(); start = end) {
            batch.truncate(0);
            List<Integer> headOffsets = new ArrayList<>();
            List<DetailsRange> ranges = new ArrayList<>();
            for (; end < checkpoint.getSegmentCount() && batch.getLength() < BATCH_BYTES; end++) {
                int headLength = checkpoint.getHeadLength(end);
                headOffsets.add(batch.writeInt(Integer.reverseBytes(headLength)).reserve(headLength));
                for (DetailsVersion details : checkpoint.listDetails(end)) {
                    ranges.add(new DetailsRange(
                            end, details.part(), 0, details.length(), batch.reserve(details.length())));
                }
            }
            int firstIndex = start;
            reader.readHeads(
                    IntStream.range(start, end).toArray(),
                    (index, bytes, offset, length) -> System.arraycopy(
                            bytes, offset, batch.getArray(), headOffsets.get(index - firstIndex), length));
            reader.readDetails(ranges, batch.getArray());
            writer.writeSegments(
                    IntStream.range(start, end).mapToLong(checkpoint::getKey).toArray(), batch);
            doneBytes += batch.getLength() - (long) headOffsets.size() * Integer.BYTES;
            progress.onProgress(doneBytes, checkpoint.getStateBytes());
        }
        bufferedOutput.flush();
        if (writer.getSourceDigest() != checkpoint.getDigest()) {
            throw new IOException("the checkpoint's segments have digest=%016x, expected %016x"
                    .formatted(writer.getSourceDigest(), checkpoint.getDigest()));
        }
        return new BackupHeader(
                clusterId,
                isUnauthenticated,
                checkpoint.getPoint(),
                writer.getDigest(),
                checkpoint.getSegmentCount(),
                writer.getStateBytes());
    }
}
