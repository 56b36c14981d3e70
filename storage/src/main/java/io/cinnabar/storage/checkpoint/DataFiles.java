package io.cinnabar.storage.checkpoint;

import io.cinnabar.storage.file.DamagedFileException;
import io.cinnabar.storage.file.FileSystem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** All data files of a store. Thread-safe. */
final class DataFiles {
    private final FileSystem fileSystem;
    private final Executor background;
    private final Map<String, DataFile> filesByName = new TreeMap<>();
    private long nextId = 1;
    private long refusedWriteCount;
    private volatile int purgeEpoch;
    private volatile boolean isReserveAvailable;

    DataFiles(FileSystem fileSystem, Executor background) {
        this.fileSystem = fileSystem;
        this.background = background;
    }

    /** Registers the data files among {@code names}, and returns them with one reference each. */
    synchronized List<DataFile> register(List<String> names) {
        for (String name : names) {
            for (DataFile.Kind kind : DataFile.Kind.values()) {
                long id = kind.parseId(name);
                if (id >= 0) {
                    add(kind, id, 0);
                }
            }
        }
        return new ArrayList<>(filesByName.values());
    }

    /** Returns a new file with one reference. */
    synchronized DataFile create(DataFile.Kind kind, int filePurgeEpoch) {
        return add(kind, nextId, filePurgeEpoch);
    }

    /** Returns the {@link DataFile.Kind#LOG} file for the file of details with {@code id}, with one reference. */
    synchronized DataFile createLogFile(long id, int filePurgeEpoch) {
        return add(DataFile.Kind.LOG, id, filePurgeEpoch);
    }

    /** Returns a file that a manifest lists. One that does not exist is registered and added to {@code missing}. */
    synchronized DataFile resolve(DataFile.Kind kind, long id, List<DataFile> missing) {
        DataFile file = filesByName.get(kind.formatName(id));
        if (file == null) {
            file = add(kind, id, 0);
            missing.add(file);
        }
        return file;
    }

    boolean isReserveAvailable() {
        return isReserveAvailable;
    }

    void setReserveAvailable(boolean isAvailable) {
        isReserveAvailable = isAvailable;
    }

    int getPurgeEpoch() {
        return purgeEpoch;
    }

    synchronized void expireAll() {
        purgeEpoch = getPurgeEpoch() + 1;
    }

    synchronized boolean hasExpiredFiles() {
        return filesByName.values().stream().anyMatch(DataFile::isExpired);
    }

    synchronized List<DataFile> listUnreadableFiles() {
        return filesByName.values().stream()
                .filter(file -> file.getReadFailure() != null)
                .toList();
    }

    synchronized @Nullable DamagedFileException findDetailsDamage() {
        for (DataFile file : filesByName.values()) {
            if (file.getDamage() != null && file.hasDetailsInUse()) {
                return file.getDamage();
            }
        }
        return null;
    }

    synchronized long getTotalBytes() {
        long totalBytes = 0;
        for (DataFile file : filesByName.values()) {
            totalBytes += file.getLength();
        }
        return totalBytes;
    }

    synchronized void countRefusedWrite() {
        refusedWriteCount++;
    }

    synchronized long getRefusedWriteCount() {
        return refusedWriteCount;
    }

    synchronized void close() {
        filesByName.values().forEach(DataFile::close);
    }

    void deleteLater(DataFile file) {
        background.execute(() -> {
            file.close();
            fileSystem.deleteUnused(file.getName());
            if (file.getDamage() != null) {
                fileSystem.delete(DataFile.getDamageMarkerName(file.getName()));
            }
            synchronized (this) {
                filesByName.remove(file.getName());
            }
        });
    }

    private DataFile add(DataFile.Kind kind, long id, int filePurgeEpoch) {
        DataFile file = new DataFile(this, fileSystem, kind, id, filePurgeEpoch);
        filesByName.put(file.getName(), file);
        nextId = Math.max(nextId, id + 1);
        return file;
    }
}
