package io.cinnabar.backup;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.StateMachine;
import io.cinnabar.engine.details.FileDetailsStore;
import io.cinnabar.engine.details.ReferencedIds;
import io.cinnabar.engine.image.DamagedStateException;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.snapshot.Digests;
import io.cinnabar.inventory.InventoryStateMachine;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import io.cinnabar.storage.checkpoint.DetailsRecords;
import io.cinnabar.storage.checkpoint.Extent;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileSystem;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads a backup file once, checking every byte. Damage is a {@link DamagedFileException}. */
public final class BackupReader {
    private static final int BUFFER_BYTES = 1024 * 1024;

    private final InputStream input;
    private final long fileBytes;
    private final BackupProgress progress;
    private final ReferencedIds ids = new ReferencedIds(_ -> true);
    private long offset;
    private long stateBytes;

    private BackupReader(InputStream input, long fileBytes, BackupProgress progress) {
        this.input = input;
        this.fileBytes = fileBytes;
        this.progress = progress;
    }

    public static BackupHeader verify(Path file, BackupProgress progress) throws IOException {
        return read(file, null, progress);
    }

    /** Makes the backup the checkpoint of a data directory that has none. */
    public static BackupHeader restore(Path file, FileSystem dataDirectory, BackupProgress progress)
            throws IOException {
        try (CheckpointStore store = CheckpointStore.open(dataDirectory, StoreSettings.DEFAULT, Runnable::run)) {
            if (dataDirectory.exists(CheckpointStore.MANIFEST_NAME)) {
                throw new IOException(
                        "directory=%s already has a checkpoint".formatted(dataDirectory.getDirectoryPath()));
            }
            return read(file, store, progress);
        }
    }

    /** Returns the header of a backup of release 0.1, whose body only the migration reads, and null for any other file. */
    public static @Nullable BackupHeader findUnconvertedHeader(Path file) throws IOException {
        return findHeader(file, BackupHeader::hasOldVersion);
    }

    /** Returns null if the header is damaged, which the other methods report, or if its bytes fail {@code filter}. */
    static @Nullable BackupHeader findHeader(Path file, Predicate<byte[]> filter) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            byte[] headerBytes = new BackupReader(input, Files.size(file), (_, _) -> {}).readHeader();
            return filter.test(headerBytes) ? BackupHeader.decode(headerBytes) : null;
        } catch (MalformedMessageException _) {
            return null;
        }
    }

    private static BackupHeader read(Path file, @Nullable CheckpointStore target, BackupProgress progress)
            throws IOException {
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES)) {
            BackupReader reader = new BackupReader(input, Files.size(file), progress);
            try {
                byte[] headerBytes = reader.readHeader();
                BackupHeader header = BackupHeader.decode(headerBytes);
                if (BackupHeader.hasOldVersion(headerBytes)) {
                    throw new IOException("file=%s is from release 0.1, and needs a conversion".formatted(file));
                } else if (target == null) {
                    reader.readState(header, null, null);
                } else {
                    reader.storeState(header, target);
                }
                return header;
            } catch (MalformedMessageException | DamagedStateException e) {
                throw new DamagedFileException(file.toString(), reader.offset, String.valueOf(e.getMessage()));
            }
        }
    }

    private void storeState(BackupHeader header, CheckpointStore store) throws IOException {
        try (Checkpoint empty = Checkpoint.createEmpty();
                CheckpointWriter writer = store.createWriter(empty, header.point(), FormatVersion.CURRENT);
                FileDetailsStore details = new FileDetailsStore(store, empty, Runnable::run, _ -> {})) {
            details.startReceiving(header.point().position(), _ -> {});
            readState(header, writer, details);
            details.addTo(writer);
            writer.commit(header.digest());
        }
    }

    private void readState(BackupHeader header, @Nullable CheckpointWriter writer, @Nullable FileDetailsStore details)
            throws IOException {
        long digest = readImages(header, writer);
        readDetails(header, details);
        if (digest != header.digest() || offset != fileBytes) {
            throw new MalformedMessageException("expected digest=%016x and no more bytes, but digest=%016x and size=%d"
                    .formatted(header.digest(), digest, fileBytes));
        }
    }

    /** Returns their digest. */
    private long readImages(BackupHeader header, @Nullable CheckpointWriter writer) throws IOException {
        StateMachine stateMachine = InventoryStateMachine.create();
        long index = header.point().index();
        long digest = 0;
        try (Partition partition = new Partition(0)) {
            for (int partitionNumber = 0; partitionNumber < Partition.COUNT; partitionNumber++) {
                ByteReader descriptor = new ByteReader(readFrame());
                int length = requireRemaining(descriptor.readInt());
                long hash = descriptor.readLong();
                partition.beginLoad(length);
                if (writer != null) {
                    writer.begin(partitionNumber, /* isDelta= */ false);
                }
                for (byte[] chunk = readFrame(); chunk.length > 0; chunk = readFrame()) {
                    partition.getImage().loadLines(index, chunk, 0, chunk.length);
                    if (writer != null) {
                        writer.addChunk(partitionNumber, chunk, 0, chunk.length);
                    }
                }
                partition.endLoad(index, hash);
                if (writer != null) {
                    writer.finish(partitionNumber, length, hash);
                }
                ids.addPartition(partition, stateMachine);
                digest = Digests.addImage(digest, partitionNumber, length, hash);
                stateBytes += length;
                progress.onProgress(stateBytes, header.stateBytes());
            }
        }
        return digest;
    }

    private void readDetails(BackupHeader header, @Nullable FileDetailsStore details) throws IOException {

        for (byte[] records = readFrame(); records.length > 0; records = readFrame()) {
            DetailsRecords.verify(records, 0, records.length);
            for (int next = 0; next < records.length; next += DetailsRecords.getRecordBytes(records, next)) {
                long id = DetailsRecords.getId(records, next);
                if (!Arrays.equals(ids.takeIds(1), new long[] {id})) {
                    throw new MalformedMessageException("the images refer to other details than id=%d".formatted(id));
                }
                stateBytes += DetailsRecords.getLength(records, next);
            }
            if (details != null) {
                details.addRecords(records, 0, records.length);
            }
            progress.onProgress(stateBytes, header.stateBytes());
        }
        long[] missingIds = ids.takeIds(1);
        if (missingIds.length > 0) {
            throw new MalformedMessageException("it lacks the details with id=%d".formatted(missingIds[0]));
        }
    }

    private byte[] readHeader() throws IOException {
        byte[] start = readBytes(BackupHeader.MIN_LENGTH);
        return new ByteWriter()
                .writeBytes(start)
                .writeBytes(readBytes(BackupHeader.getLength(start) - start.length))
                .finish();
    }

    private byte[] readFrame() throws IOException {
        ByteReader prefix = new ByteReader(readBytes(2 * Integer.BYTES));
        byte[] frame = readBytes(prefix.readInt());
        if (prefix.readInt() != Extent.computeChecksum(frame, 0, frame.length)) {
            throw new MalformedMessageException("a frame of length=%d fails its checksum".formatted(frame.length));
        }
        return frame;
    }

    private byte[] readBytes(int length) throws IOException {
        byte[] bytes = new byte[requireRemaining(length)];
        offset += input.readNBytes(bytes, 0, length);
        return bytes;
    }

    private int requireRemaining(int length) {
        if (length < 0 || length > fileBytes - offset) {
            throw new MalformedMessageException(
                    "expected length=%d more bytes, but the file ends at size=%d".formatted(length, fileBytes));
        }
        return length;
    }
}
