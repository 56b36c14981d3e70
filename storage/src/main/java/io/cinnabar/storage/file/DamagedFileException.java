package io.cinnabar.storage.file;

/** Synced data that is missing or fails its checksum. */
public final class DamagedFileException extends StorageException {
    private static final long serialVersionUID = 1;

    private final String path;
    private final long offset;

    public DamagedFileException(String path, long offset, String reason) {
        super("file=%s is damaged at offset=%d: %s".formatted(path, offset, reason));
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
