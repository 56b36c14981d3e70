package io.cinnabar.storage.checkpoint;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Bytes;
import io.cinnabar.protocol.MalformedMessageException;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * The index of a checkpoint, and its encoding, which this package's documentation describes.
 *
 * @param completePosition the runs have all details up to this id that the images refer to
 */
record Manifest(
        LogPoint point,
        int formatVersion,
        long digest,
        long completePosition,
        List<StoredImage> images,
        List<DetailsRun> runs) {
    /** Equals version 2, but the backup command of an earlier release refuses it, and cannot mislabel a later state. */
    static final int VERSION = 3;

    /** Only a manifest with a run that points into a log file has this version. */
    static final int LOG_FILES_VERSION = 4;

    private static final int MIN_VERSION = 2;
    static final Manifest EMPTY = new Manifest(
            LogPoint.ORIGIN, 0, 0, 0, Collections.nCopies(Checkpoint.PARTITION_COUNT, StoredImage.NONE), List.of());

    private static final long MAGIC = 0x54464e4d_424e4e43L; // "CNNBMNFT"
    private static final int MAX_FILE_BYTES = 1 << 28;

    /** Finds the files that a manifest lists. */
    @FunctionalInterface
    interface FileResolver {
        DataFile resolveFile(DataFile.Kind kind, long id);
    }

    /** Passes each extent, and so a file once for each of its extents. */
    void forEachExtent(Consumer<Extent> consumer) {
        for (StoredImage image : images) {
            for (StoredImage.Chunk chunk : image.chunks()) {
                consumer.accept(chunk.extent());
            }
        }
        for (DetailsRun run : runs) {
            consumer.accept(run.getExtent());
        }
    }

    /** Returns the images and runs that use no damaged file. */
    Manifest removeDamagedParts() {
        List<StoredImage> intactImages = new ArrayList<>(images);
        intactImages.replaceAll(image -> image.usesFile(DataFile::isDamaged) ? StoredImage.NONE : image);
        List<DetailsRun> intactRuns = new ArrayList<>();
        long intactPosition = completePosition;
        for (DetailsRun run : runs) {
            if (run.getFile().isDamaged()) {
                intactPosition = Math.min(intactPosition, run.getFirstId() - 1);
            } else {
                intactRuns.add(run);
            }
        }
        return new Manifest(point, formatVersion, digest, intactPosition, intactImages, intactRuns);
    }

    /** Writes to the empty {@code file}, without syncing. */
    void write(FileHandle file) {
        boolean hasLogFiles = runs.stream().anyMatch(DetailsRun::isInLogFile);
        int version = hasLogFiles ? LOG_FILES_VERSION : VERSION;
        ByteWriter writer = new ByteWriter().writeLong(MAGIC).writeInt(version).writeInt(~version);
        point.encode(writer);
        writer.writeInt(formatVersion).writeLong(digest).writeLong(completePosition);
        for (StoredImage image : images) {
            writer.writeLong(image.index()).writeInt(image.length()).writeLong(image.hash());
            writer.writeList(image.chunks(), (chunk, target) -> chunk.extent().encode(target.writeLong(chunk.index())));
        }
        writer.writeList(runs, (run, target) -> run.encode(target, hasLogFiles));
        writer.writeBytes(new byte[Math.floorMod(-writer.getLength() - Integer.BYTES, FileSystem.BLOCK_BYTES)]);
        writer.writeInt(Extent.computeChecksum(writer.getArray(), 0, writer.getLength()));
        file.write(0, writer.getArray(), 0, writer.getLength());
    }

    /**
     * Reads and verifies a manifest.
     *
     * @throws DamagedFileException if it is damaged
     * @throws StorageException if it has another version
     */
    static Manifest read(FileHandle file, FileResolver files) {
        long size = file.getSize();
        try {
            require(size >= FileSystem.BLOCK_BYTES && size <= MAX_FILE_BYTES, "the size");
            byte[] content = new byte[(int) size];
            file.readFully(0, content, 0, content.length);
            int checksumOffset = content.length - Integer.BYTES;
            ByteReader reader = new ByteReader(content, 0, checksumOffset);
            int version = decodeVersion(reader);
            require(version != 0, "the header");
            if (version < MIN_VERSION || version > LOG_FILES_VERSION) {
                throw new StorageException("file=%s has an unknown format: expected version=%d, actual version=%d"
                        .formatted(file.getPath(), LOG_FILES_VERSION, version));
            }
            require(
                    Bytes.getInt(content, checksumOffset) == Extent.computeChecksum(content, 0, checksumOffset),
                    "the checksum");
            return decodeBody(reader, files, version == LOG_FILES_VERSION);
        } catch (MalformedMessageException e) {
            throw new DamagedFileException(file.getPath(), 0, String.valueOf(e.getMessage()));
        }
    }

    static void require(boolean isValid, String subject) {
        if (!isValid) {
            throw new MalformedMessageException(subject + " is invalid");
        }
    }

    private static int decodeVersion(ByteReader reader) {
        long magic = reader.readLong();
        int version = reader.readInt();
        return magic == MAGIC && reader.readInt() == ~version ? version : 0;
    }

    private static Manifest decodeBody(ByteReader reader, FileResolver files, boolean hasLogFiles) {
        LogPoint point = LogPoint.decode(reader);
        int formatVersion = reader.readInt();
        long digest = reader.readLong();
        long completePosition = reader.readLong();
        List<StoredImage> images = new ArrayList<>();
        while (images.size() < Checkpoint.PARTITION_COUNT) {
            long index = reader.readLong();
            int length = reader.readInt();
            long hash = reader.readLong();
            require(index >= StoredImage.NONE.index() && index <= point.index() && length >= 0, "an image");
            List<StoredImage.Chunk> chunks = new ArrayList<>();
            for (int count = reader.readCount(Long.BYTES + Extent.ENCODED_BYTES); count > 0; count--) {
                chunks.add(new StoredImage.Chunk(
                        reader.readLong(), Extent.decode(reader, id -> files.resolveFile(DataFile.Kind.LINES, id))));
            }
            images.add(new StoredImage(index, length, hash, chunks));
        }
        List<DetailsRun> runs = new ArrayList<>();
        for (int count = reader.readCount(DetailsRun.ENCODED_BYTES); count > 0; count--) {
            DetailsRun run = DetailsRun.decode(reader, files, hasLogFiles);
            long previousId = runs.isEmpty() ? 0 : runs.getLast().getLastId();
            require(run.getFirstId() > previousId && run.getLastId() <= point.position(), "the order of the runs");
            runs.add(run);
        }
        return new Manifest(point, formatVersion, digest, completePosition, images, runs);
    }
}
