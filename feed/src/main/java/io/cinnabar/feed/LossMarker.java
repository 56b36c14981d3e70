package io.cinnabar.feed;

import io.cinnabar.storage.file.DiskFullException;
import io.cinnabar.storage.file.FileSystem;
import java.util.concurrent.Executor;

/**
 * Records, in an empty file, that this disk may lack events for which it counted toward a majority. Its gaps then say
 * nothing about the other replicas. Confined to core.
 */
final class LossMarker {
    static final String FILE_NAME = "events-incomplete";

    private final FeedContext context;
    private boolean isSet;
    private boolean isStored;
    private boolean isWriting;

    LossMarker(FeedContext context) {
        this.context = context;
    }

    /** Reports that the start has found the file. */
    void onFileFound() {
        isStored = true;
        isSet = true;
    }

    boolean isSet() {
        return isSet;
    }

    /** Returns whether a restart would find the file. */
    boolean isDurable() {
        return isSet && isStored && !isWriting;
    }

    /** A write that a full disk has refused is repeated by the next call. */
    void update(boolean isSet) {
        this.isSet = isSet;
        if (isWriting || isStored == isSet) {
            return;
        }
        isWriting = true;
        // The metadata write that ends the stale state then follows the creation.
        Executor executor = isSet
                ? context.environment.executors().metadata()
                : context.environment.executors().background();
        executor.execute(() -> {
            boolean isWritten = tryWrite(isSet);
            context.core.execute(() -> {
                isWriting = false;
                isStored = isWritten ? isSet : isStored;
            });
        });
    }

    private boolean tryWrite(boolean isPresent) {
        FileSystem fileSystem = context.environment.fileSystem();
        try {
            if (fileSystem.listFiles().contains(FILE_NAME) != isPresent) {
                if (isPresent) {
                    fileSystem.create(FILE_NAME).close();
                } else {
                    fileSystem.delete(FILE_NAME);
                }
            }
            if (isPresent) {
                fileSystem.syncDirectory();
            }
            return true;
        } catch (DiskFullException e) {
            return false;
        }
    }
}
