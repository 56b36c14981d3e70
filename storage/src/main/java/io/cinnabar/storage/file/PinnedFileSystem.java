package io.cinnabar.storage.file;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * A read-only view of chosen files in a directory that another process uses. Each stays readable after that process has
 * deleted it: an open descriptor keeps its blocks, and a shared lock keeps {@link DiskFileSystem#deleteUnused} from
 * truncating it. Nothing is written to the directory, so any user who can read the files can do this without a trace.
 */
public final class PinnedFileSystem extends UnmodifiableFileSystem implements AutoCloseable {
    private final Path directory;
    private final Map<String, PinnedFile> handles = new ConcurrentSkipListMap<>();

    public PinnedFileSystem(Path directory) {
        this.directory = directory.toAbsolutePath().normalize();
    }

    /** Adds the file to this view, unless it has been deleted, and returns whether it was added. */
    public boolean tryPinFile(String name) {
        PinnedFile file = PinnedFile.tryPin(directory.resolve(name));
        delete(name);
        if (file != null) {
            handles.put(name, file);
        }
        return exists(name);
    }

    /** Returns a view with pins of its own on the files that this one still pins. */
    public PinnedFileSystem duplicatePins() {
        PinnedFileSystem duplicate = new PinnedFileSystem(directory);
        duplicate.copyPins(this);
        return duplicate;
    }

    /** Pins the files that {@code source}, another view of this directory, still pins, including deleted ones. */
    public void copyPins(PinnedFileSystem source) {
        source.handles.forEach((name, file) -> {
            PinnedFile duplicate = file.tryDuplicatePin();
            if (duplicate != null) {
                delete(name);
                handles.put(name, duplicate);
            }
        });
    }

    @Override
    public String getDirectoryPath() {
        return directory.toString();
    }

    /** Returns the file's only handle, so closing it ends the pin. */
    @Override
    public FileHandle open(String name) {
        FileHandle handle = handles.get(name);
        if (handle == null) {
            throw new StorageException("file=%s is missing".formatted(getPath(name)));
        }
        return handle;
    }

    @Override
    public boolean exists(String name) {
        return handles.containsKey(name);
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(handles.keySet());
    }

    /** Removes the file from this view only. */
    @Override
    public void delete(String name) {
        FileHandle handle = handles.remove(name);
        if (handle != null) {
            handle.close();
        }
    }

    @Override
    public void close() {
        listFiles().forEach(this::delete);
    }
}
