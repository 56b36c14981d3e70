package io.cinnabar.server.backup;

import io.cinnabar.engine.checkpoint.Descriptors;
import io.cinnabar.engine.segment.DamagedSegmentException;
import io.cinnabar.engine.segment.DetailsDescriptor;
import io.cinnabar.engine.segment.DetailsRecords;
import io.cinnabar.engine.segment.SegmentHead;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.storage.checkpoint.Checkpoint;
import io.cinnabar.storage.checkpoint.CheckpointStore;
import io.cinnabar.storage.checkpoint.CheckpointWriter;
import io.cinnabar.storage.checkpoint.StoreSettings;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileSystem;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a backup file once, checking every byte. Damage or an unknown version is a {@link DamagedFileException}. */
public final class BackupReader {
    private static final int BUFFER_BYTES = 1024 * 1024;

    private final InputStream input;
    private final long fileBytes;
    private final @Nullable CheckpointWriter target;
    private long offset;
    private long stateBytes;

    private BackupReader(InputStream input, long fileBytes, @Nullable CheckpointWriter target) {
        this.input = input;
        this.fileBytes = fileBytes;
        this.target = target;
    }

    public static BackupHeader verify(Path file, BackupProgress progress) throws IOException {
        return read(file, null, progress);
    }

    /** Makes the backup the checkpoint of a data directory that has none. */
    public static void restore(Path file, FileSystem dataDirectory, BackupProgress progress) throws IOException {
        try (CheckpointStore store = CheckpointStore.open(dataDirectory, StoreSettings.DEFAULT, Runnable::run);
                Checkpoint empty = store.acquire()) {
            CheckpointWriter writer = store.createWriter(empty);
            BackupHeader header = read(file, writer, progress);
            if (!writer.commit(header.point(), header.digest())) {
                throw new IOException(
                        "directory=%s already has a checkpoint".formatted(dataDirectory.getDirectoryPath()));
            }
        }
    }

    private static BackupHeader read(Path file, @Nullable CheckpointWriter target, BackupProgress progress)
            throws IOException {
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES)) {
            BackupReader reader = new BackupReader(input, Files.size(file), target);
            try {
                return reader.readState(progress);
            } catch (MalformedMessageException | DamagedSegmentException e) {
                throw new DamagedFileException(file.toString(), reader.offset, String.valueOf(e.getMessage()));
            }
        }
    }

    private BackupHeader readState(BackupProgress progress) throws IOException {
        BackupHeader header = BackupHeader.decode(readBytes(BackupHeader.LENGTH));
        long digest = 0;
        for (int index = 0; index < header.segmentCount(); index++) {
            ByteReader prefix = new ByteReader(readBytes(Long.BYTES + Integer.BYTES));
            long key = prefix.readLong();
            digest = SegmentHead.addToDigest(digest, key, readSegment(key, prefix.readInt()));
            progress.onProgress(stateBytes, header.stateBytes());
        }
        if (digest != header.digest() || offset != fileBytes) {
            throw new MalformedMessageException("expected digest=%016x and no more bytes, but digest=%016x and size=%d"
                    .formatted(header.digest(), digest, fileBytes));
        }
        return header;
    }

    /** Returns the segment's hash. */
    private long readSegment(long key, int headLength) throws IOException {
        byte[] head = readBytes(headLength);
        long hash = SegmentHead.computeHash(head, 0, headLength);
        List<DetailsDescriptor> descriptors = SegmentHead.parseDescriptors(head, 0, headLength);
        stateBytes += headLength;
        for (DetailsDescriptor descriptor : descriptors) {
            byte[] details = readBytes(descriptor.length());
            DetailsRecords.verifyRange(0, details, 0, details.length, descriptor.hash());
            stateBytes += details.length;
            if (target != null) {
                target.putDetails(key, descriptor.part(), 0, details, 0, details.length);
            }
        }
        if (target != null) {
            target.putHead(key, hash, Descriptors.toVersions(descriptors), head, 0, headLength);
        }
        return hash;
    }

    private byte[] readBytes(int length) throws IOException {
        if (length < 0 || length > fileBytes - offset) {
            throw new MalformedMessageException(
                    "expected length=%d more bytes, but the file ends at size=%d".formatted(length, fileBytes));
        }
        offset += length;
        return input.readNBytes(length);
    }
}
