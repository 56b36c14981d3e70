package io.cinnabar.backup;

import io.cinnabar.storage.file.DiskFileSystem;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The base backups and the status of an archive, beside its {@link ArchiveLog}. Its methods do I/O. */
record ArchiveDirectory(Path path) {
    record Base(Path file, long index, long logTime) {}

    private static final Pattern BASE_NAME = Pattern.compile("base-(\\d{1,18})-(\\d{1,18})\\.backup");
    private static final String CLUSTER_NAME = "cluster-id";
    private static final String STATUS_NAME = "archive.prom";
    private static final Pattern STATUS_INDEX = Pattern.compile("(?m)^cinnabar_archive_index (\\d{1,18})$");

    /** Makes an empty directory the archive of {@code clusterId}, and refuses any other's. */
    void requireCluster(UUID clusterId) throws IOException {
        Path file = path.resolve(CLUSTER_NAME);
        if (Files.notExists(file)) {
            new DiskFileSystem(path).replaceFile(CLUSTER_NAME, (clusterId + "\n").getBytes(StandardCharsets.UTF_8));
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
        for (ArchiveLog.Segment segment : ArchiveLog.listSegments(path)) {
            try {
                ArchiveLog.Label label = ArchiveLog.readLabel(segment);
                if (label != null) {
                    Path writtenFile = path.resolve(ArchiveLog.formatName(label.number(), label.firstIndex()));
                    requireOwnFile(segment.file(), clusterId, label.clusterId(), writtenFile);
                }
            } catch (NoSuchFileException _) {
                // As above.
            }
        }
    }

    /** Returns the bases, oldest first. */
    List<Base> listBases() {
        return new DiskFileSystem(path)
                .listFiles().stream()
                        .map(BASE_NAME::matcher)
                        .filter(Matcher::matches)
                        .map(name -> new Base(
                                path.resolve(name.group()),
                                Long.parseLong(name.group(1)),
                                Long.parseLong(name.group(2))))
                        .sorted(Comparator.comparingLong(Base::index))
                        .toList();
    }

    Path resolveBase(long index, long logTime) {
        return path.resolve("base-" + index + "-" + logTime + ".backup");
    }

    /** Deletes the bases before {@code minLogTime} but the newest, and the segments that only they need. */
    void deleteExpiredFiles(long minLogTime) throws IOException {
        List<Base> bases = listBases();
        if (bases.isEmpty()) {
            return;
        }
        Base oldest = bases.stream()
                .filter(base -> base.logTime() >= minLogTime)
                .findFirst()
                .orElse(bases.getLast());
        for (Base base : bases.subList(0, bases.indexOf(oldest))) {
            Files.delete(base.file());
        }
        List<ArchiveLog.Segment> needed = ArchiveLog.listSegmentsFrom(path, oldest.index());
        for (ArchiveLog.Segment segment : ArchiveLog.listSegments(path)) {
            if (!needed.isEmpty() && segment.number() < needed.getFirst().number()) {
                Files.delete(segment.file());
            }
        }
    }

    /** Writes metrics for a textfile collector. {@code restorableTime} is 0 while no base precedes {@code index}. */
    void writeStatus(long index, long restorableTime) {
        String metrics = """
                # HELP cinnabar_archive_index The last log entry that the archive has synced.
                # TYPE cinnabar_archive_index gauge
                cinnabar_archive_index %s
                # HELP cinnabar_archive_time_seconds The log time up to which the archive can be restored.
                # TYPE cinnabar_archive_time_seconds gauge
                cinnabar_archive_time_seconds %s
                """.formatted(
                Long.toString(index), BigDecimal.valueOf(restorableTime, 3).toPlainString());
        new DiskFileSystem(path).replaceFile(STATUS_NAME, metrics.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns an index that the log is known to have reached, or 0. */
    long readSyncedIndex() throws IOException {
        Path file = path.resolve(STATUS_NAME);
        Matcher index = STATUS_INDEX.matcher(Files.exists(file) ? Files.readString(file) : "");
        return index.find() ? Long.parseLong(index.group(1)) : 0;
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
