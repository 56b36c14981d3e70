package io.cinnabar.storage.file;

/** The operations that all read-only views of a directory refuse or ignore. */
abstract class UnmodifiableFileSystem implements FileSystem {
    @Override
    public void syncDirectory() {}

    @Override
    public long getFreeBytes() {
        return 0;
    }

    @Override
    public FileHandle create(String name) {
        throw createUnsupportedError("create", getPath(name));
    }

    @Override
    public void rename(String sourceName, String targetName) {
        throw createUnsupportedError("rename", getPath(sourceName));
    }

    @Override
    public void link(String sourceName, String targetName) {
        throw createUnsupportedError("link", getPath(sourceName));
    }

    @Override
    public boolean isShared(String name) {
        return true;
    }

    @Override
    public FileIdentity getIdentity(String name) {
        throw createUnsupportedError("stat", getPath(name));
    }

    @Override
    public DirectoryLock lock(String name) {
        throw createUnsupportedError("lock", getPath(name));
    }

    static StorageException createUnsupportedError(String operation, String path) {
        return new StorageException("%s of file=%s is not possible in a read-only view".formatted(operation, path));
    }
}
