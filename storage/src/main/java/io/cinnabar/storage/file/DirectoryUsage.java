package io.cinnabar.storage.file;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.Set;

/** Measures a real directory for its {@link DiskQuota}. */
record DirectoryUsage(DiskFileSystem files) implements DiskQuota.Disk {
    @Override
    public String getPath() {
        return files.getDirectoryPath();
    }

    @Override
    public long measureReportedFreeBytes() {
        return files.getFreeBytes();
    }

    /** A file with several names counts once. */
    @Override
    public long measureUsedBytes() {
        Set<Object> fileKeys = new HashSet<>();
        long usedBytes = 0;
        for (String name : files.listFiles()) {
            Path path = Path.of(files.getPath(name));
            try {
                BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
                usedBytes += fileKeys.add(attributes.fileKey()) ? attributes.size() : 0;
            } catch (NoSuchFileException _) {
                // It was deleted after the listing.
            } catch (IOException e) {
                throw DiskFileSystem.createFailure("stat", path, e);
            }
        }
        return usedBytes;
    }

    @Override
    public void freeDeletedFiles() {
        files.closeUnusedFiles();
    }
}
