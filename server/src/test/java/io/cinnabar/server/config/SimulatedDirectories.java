package io.cinnabar.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.storage.file.SimulatedCrashException;
import io.cinnabar.transport.security.PrivateFiles;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Gives each directory that a command writes a {@link MemoryFileSystem}, all on one power supply. Commands read their
 * settings by path, so the visible content is copied to the real directories.
 */
final class SimulatedDirectories {
    private final Map<Path, MemoryFileSystem> disksByPath = new TreeMap<>();
    private final Map<Path, Map<String, MemoryFileSystem.FileImage>> copiedFilesByPath = new HashMap<>();
    private final long seed;

    SimulatedDirectories(long seed) {
        this.seed = seed;
    }

    MemoryFileSystem getDisk(Path directory) {
        return disksByPath.computeIfAbsent(
                directory, path -> new MemoryFileSystem(path.toString(), 100 * seed + disksByPath.size()));
    }

    /** Loses power after {@code successCount} file operations, or else at the end. Returns whether it ended. */
    boolean runUntilPowerLoss(long successCount, ClusterLock.Change command) throws IOException {
        long crashOperation = countOperations() + successCount;
        try {
            ScopedValue.where(PrivateFiles.DIRECTORY_OPENER, path -> openDirectory(path, crashOperation))
                    .call(() -> {
                        command.apply();
                        return null;
                    });
            return true;
        } catch (SimulatedCrashException expected) {
            return false;
        } finally {
            for (Map.Entry<Path, MemoryFileSystem> entry : disksByPath.entrySet()) {
                entry.getValue().losePower();
                copyFiles(entry.getValue(), entry.getKey());
            }
        }
    }

    void runToCompletion(ClusterLock.Change command) throws IOException {
        assertThat(runUntilPowerLoss(Integer.MAX_VALUE, command)).isTrue();
    }

    private long countOperations() {
        return disksByPath.values().stream()
                .mapToLong(MemoryFileSystem::getOperationCount)
                .sum();
    }

    private FileSystem openDirectory(Path directory, long crashOperation) {
        MemoryFileSystem disk = getDisk(directory);
        return (FileSystem) Proxy.newProxyInstance(
                FileSystem.class.getClassLoader(), new Class<?>[] {FileSystem.class}, (_, method, arguments) -> {
                    if (!disk.isCrashed()) {
                        disk.crashAfter(crashOperation - countOperations());
                    }
                    try {
                        Object result = method.invoke(disk, arguments);
                        copyFiles(disk, directory);
                        return result;
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    private void copyFiles(MemoryFileSystem disk, Path directory) throws IOException {
        Map<String, MemoryFileSystem.FileImage> files = disk.copy().files();
        Map<String, MemoryFileSystem.FileImage> copiedFiles = copiedFilesByPath.getOrDefault(directory, Map.of());
        Files.createDirectories(directory);
        for (String name : copiedFiles.keySet()) {
            if (!files.containsKey(name)) {
                Files.delete(directory.resolve(name));
            }
        }
        for (Map.Entry<String, MemoryFileSystem.FileImage> file : files.entrySet()) {
            MemoryFileSystem.FileImage copied = copiedFiles.get(file.getKey());
            if (copied == null
                    || !Arrays.equals(copied.content(), file.getValue().content())) {
                Files.write(directory.resolve(file.getKey()), file.getValue().content());
            }
        }
        copiedFilesByPath.put(directory, files);
    }
}
