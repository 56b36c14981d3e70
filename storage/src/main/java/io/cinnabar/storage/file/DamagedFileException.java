package io.cinnabar.storage.file;

/** Synced data that is missing, fails its checksum or, as an {@link UnreadableFileException}, cannot be read. */
public sealed class DamagedFileException extends StorageException permits UnreadableFileException {
    private static final long serialVersionUID = 1;

    private final String path;
    private final long offset;

    public DamagedFileException(String path, long offset, String reason) {
        this("file=%s is damaged at offset=%d: %s".formatted(path, offset, reason), path, offset);
    }

    DamagedFileException(String message, String path, long offset) {
        super(message);
        this.path = path;
        this.offset = offset;
    }

    public String getPath() {
        return path;
    }

    public long getOffset() {
        return offset;
    }
}
