package io.cinnabar.backup;

import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.file.DiskFileSystem;
import io.cinnabar.storage.file.FileHandle;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.ReadOnlyFileSystem;
import io.cinnabar.storage.file.StorageException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The base backups and the status of an archive, beside its {@link ArchiveLog}. Its methods do I/O. */
record ArchiveDirectory(Path path) {
    record Base(Path file, long index, long logTime) {}

    interface EntryConsumer {
        void acceptEntry(ArchiveSegment segment, LogEntry entry) throws IOException;
    }

    private static final Pattern BASE_NAME = Pattern.compile("base-(\\d{1,18})-(\\d{1,18})\\.backup");
    private static final String CLUSTER_NAME = "cluster-id";
    private static final String DOWNLOAD_NAME = "download.backup";
    private static final String STATUS_NAME = "archive.prom";
    private static final Pattern STATUS_INDEX = Pattern.compile("(?m)^cinnabar_archive_index (\\d{1,18})$");

    FileSystem openFiles() {
        return new DiskFileSystem(path);
    }

    private ReadOnlyFileSystem openReadOnlyFiles() {
        return ReadOnlyFileSystem.openUnlocked(path);
    }

    /** Makes an empty directory the archive of {@code clusterId}, and refuses any other's. */
    void requireCluster(UUID clusterId) throws IOException {
        Path file = path.resolve(CLUSTER_NAME);
        if (Files.notExists(file)) {
            openFiles().replaceFile(CLUSTER_NAME, (clusterId + "\n").getBytes(StandardCharsets.UTF_8));
        }
        String storedId = readClusterId();
        if (!storedId.equals(clusterId.toString())) {
            throw new IOException(
                    "directory=%s is the archive of clusterId=%s, not of clusterId=%s; use a new directory"
                            .formatted(path, storedId, clusterId));
        }
    }

    /** Refuses a file that is of another cluster, or was written under another name. Damage is found when it is read. */
    void requireOwnFiles() throws IOException {
        String clusterId = readClusterId();
        for (Base base : listBases()) {
            try {
                BackupHeader header = BackupReader.findHeader(base.file(), _ -> true);
                if (header != null) {
                    Path writtenFile =
                            resolveBase(header.point().index(), header.point().logTime());
                    requireOwnFile(base.file(), clusterId, header.clusterId(), writtenFile);
                }
            } catch (NoSuchFileException _) {
                // A running archiver has deleted it.
            }
        }
        ReadOnlyFileSystem files = openReadOnlyFiles();
        for (ArchiveSegment segment : ArchiveSegment.listSegments(files)) {
            try {
                ArchiveSegment.Label label = segment.readLabel(files);
                if (label != null) {
                    Path writtenFile = path.resolve(label.segment().getName());
                    requireOwnFile(path.resolve(segment.getName()), clusterId, label.clusterId(), writtenFile);
                }
            } catch (StorageException e) {
                if (!(e.getCause() instanceof NoSuchFileException)) {
                    throw e;
                }
            }
        }
    }

    /** Returns whether any log from {@code index} on was read over TLS. An earlier base may precede {@code enable-tls}. */
    boolean hasUsedTls(long index) throws IOException {
        ReadOnlyFileSystem files = openReadOnlyFiles();
        for (ArchiveSegment segment : listSegmentsFrom(index)) {
            ArchiveSegment.Label label = segment.readLabel(files);
            if (label != null && label.usesTls()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the bases, oldest first. */
    List<Base> listBases() {
        return openFiles().listFiles().stream()
                .map(BASE_NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new Base(
                        path.resolve(name.group()), Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
                .sorted(Comparator.comparingLong(Base::index))
                .toList();
    }

    Path resolveBase(long index, long logTime) {
        return path.resolve("base-" + index + "-" + logTime + ".backup");
    }

    /** Returns the segments that may have the entry at {@code index} or a later one. */
    List<ArchiveSegment> listSegmentsFrom(long index) {
        return ArchiveSegment.selectSegments(ArchiveSegment.listSegments(openFiles()), index);
    }

    /** Passes the entries of {@link #listSegmentsFrom}, while {@code needsSegment} holds before each segment. */
    void readLogFrom(long index, BooleanSupplier needsSegment, EntryConsumer consumer) throws IOException {
        ReadOnlyFileSystem files = openReadOnlyFiles();
        for (ArchiveSegment segment : ArchiveSegment.selectSegments(ArchiveSegment.listSegments(files), index)) {
            if (needsSegment.getAsBoolean()) {
                segment.readEntries(files, entry -> consumer.acceptEntry(segment, entry));
            }
        }
    }

    /** Deletes what an interrupted download of a base has left, and returns the file for the next. */
    Path resetDownload() throws IOException {
        PartialFile.deleteAbandonedFiles(path);
        Files.deleteIfExists(path.resolve(DOWNLOAD_NAME));
        return path.resolve(DOWNLOAD_NAME);
    }

    /** Deletes what precedes the newest intact base before {@code minLogTime}, which a restore to that time needs. */
    void deleteExpiredFiles(long minLogTime, Predicate<Base> isIntact) throws IOException {
        List<Base> bases = listBases();
        if (bases.isEmpty()) {
            return;
        }
        Base oldest = bases.subList(1, bases.size()).reversed().stream()
                .filter(base -> base.logTime() < minLogTime && isIntact.test(base))
                .findFirst()
                .orElse(bases.getFirst());
        for (Base base : bases.subList(0, bases.indexOf(oldest))) {
            Files.delete(base.file());
        }
        List<ArchiveSegment> segments = ArchiveSegment.listSegments(openFiles());
        int neededCount =
                ArchiveSegment.selectSegments(segments, oldest.index()).size();
        for (ArchiveSegment segment : segments.subList(0, segments.size() - neededCount)) {
            Files.delete(path.resolve(segment.getName()));
        }
    }

    /** Writes metrics for a textfile collector, which any user may read. {@code index} is also the log's end marker. */
    void writeStatus(long index, long restorableTime) throws IOException {
        String metrics = """
                # HELP cinnabar_archive_index The last log entry that the archive has synced.
                # TYPE cinnabar_archive_index gauge
                cinnabar_archive_index %s
                # HELP cinnabar_archive_time_seconds The log time up to which the archive can be restored.
                # TYPE cinnabar_archive_time_seconds gauge
                cinnabar_archive_time_seconds %s
                """.formatted(
                Long.toString(index), BigDecimal.valueOf(restorableTime, 3).toPlainString());
        String temporaryName = STATUS_NAME + ".tmp";
        byte[] content = metrics.getBytes(StandardCharsets.UTF_8);
        FileSystem files = openFiles();
        try (FileHandle file = files.create(temporaryName)) {
            Files.setPosixFilePermissions(path.resolve(temporaryName), PosixFilePermissions.fromString("rw-r--r--"));
            file.write(0, content, 0, content.length);
            file.sync();
        }
        files.rename(temporaryName, STATUS_NAME);
        files.syncDirectory();
    }

    /** Returns an index that the log is known to have reached, unless the status is missing or damaged. */
    OptionalLong readSyncedIndex() throws IOException {
        Path file = path.resolve(STATUS_NAME);
        Matcher index =
                STATUS_INDEX.matcher(Files.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "");
        return index.find() ? OptionalLong.of(Long.parseLong(index.group(1))) : OptionalLong.empty();
    }

    private String readClusterId() throws IOException {
        return Files.readString(path.resolve(CLUSTER_NAME)).strip();
    }

    private static void requireOwnFile(Path file, String clusterId, UUID fileClusterId, Path writtenFile)
            throws IOException {
        if (!clusterId.equals(fileClusterId.toString())) {
            throw new IOException("file=%s is of clusterId=%s, but the archive is of clusterId=%s; move it out"
                    .formatted(file, fileClusterId, clusterId));
        }
        if (!file.equals(writtenFile)) {
            throw new IOException(
                    "file=%s was written as name=%s; rename it".formatted(file, writtenFile.getFileName()));
        }
    }
}
