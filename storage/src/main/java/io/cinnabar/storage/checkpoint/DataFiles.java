package io.cinnabar.storage.checkpoint;

import io.cinnabar.storage.file.FileSystem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/** All data files of a store, each deleted in the background once nothing refers to it. Thread-safe. */
final class DataFiles {
    private final FileSystem fileSystem;
    private final Executor background;
    private final Map<Long, DataFile> filesById = new TreeMap<>();
    private long nextId;

    DataFiles(FileSystem fileSystem, Executor background, long nextId) {
        this.fileSystem = fileSystem;
        this.background = background;
        this.nextId = nextId;
    }

    /** Returns a new file with one reference. */
    synchronized DataFile create() {
        return retain(nextId++, 0);
    }

    /** Adds a reference to a file, and registers it with {@code length} if it is unknown. */
    synchronized DataFile retain(long id, long length) {
        DataFile file = filesById.get(id);
        if (file == null) {
            file = new DataFile(fileSystem, id, length);
            filesById.put(id, file);
        }
        file.referenceCount++;
        return file;
    }

    /** Removes one reference from each file. Does no I/O. */
    void release(List<DataFile> files) {
        List<DataFile> unusedFiles = new ArrayList<>();
        synchronized (this) {
            for (DataFile file : files) {
                if (--file.referenceCount == 0) {
                    unusedFiles.add(file);
                }
            }
        }
        if (!unusedFiles.isEmpty()) {
            background.execute(() -> unusedFiles.forEach(this::delete));
        }
    }

    synchronized void expireAll() {
        filesById.values().forEach(DataFile::markExpired);
    }

    synchronized boolean hasExpiredFiles() {
        return filesById.values().stream().anyMatch(DataFile::isExpired);
    }

    synchronized long getTotalBytes() {
        long totalBytes = 0;
        for (DataFile file : filesById.values()) {
            totalBytes += file.getLength();
        }
        return totalBytes;
    }

    synchronized void close() {
        filesById.values().forEach(DataFile::close);
    }

    private void delete(DataFile file) {
        file.close();
        fileSystem.deleteUnused(DataFile.formatName(file.getId()));
        synchronized (this) {
            filesById.remove(file.getId());
        }
    }
}
