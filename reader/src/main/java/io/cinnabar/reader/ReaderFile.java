package io.cinnabar.reader;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.replica.ReplicaEnvironment;
import io.cinnabar.replica.storage.DeferredWrites;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.UnreadableFileException;
import io.cinnabar.storage.metadata.ChecksummedContent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One small file whose latest content is written in the background. Confined to the core thread. */
final class ReaderFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReaderFile.class);
    private static final ChecksummedContent FORMAT = new ChecksummedContent(0x5344_4552, 1);

    private final FileSystem fileSystem;
    private final String name;
    private final Executor writer;
    private final Executor core;
    private List<Runnable> waitingListeners = new ArrayList<>();
    private byte @Nullable [] unwrittenContent;
    private boolean isWriting;

    ReaderFile(ReplicaEnvironment environment, DeferredWrites deferredWrites, String name) {
        fileSystem = environment.fileSystem();
        this.name = name;
        // The executor of the metadata would put this write ahead of a vote.
        writer = deferredWrites.wrapExecutor(environment.executors().background());
        core = environment.executors().core();
    }

    /** Blocks. Returns null if the file is missing, damaged or unreadable, since the voters supply its content again. */
    static @Nullable ByteReader readContent(FileSystem fileSystem, String name) {
        try {
            return fileSystem.exists(name) ? FORMAT.read(fileSystem, name) : null;
        } catch (UnreadableFileException e) {
            LOGGER.warn("ignored file={}: {}", fileSystem.getPath(name), e.getMessage());
            return null;
        }
    }

    /** Replaces the content by what {@code encoder} writes. {@link #flush} starts the write. */
    void setContent(Consumer<ByteWriter> encoder) {
        ByteWriter content = FORMAT.begin();
        encoder.accept(content);
        unwrittenContent = FORMAT.finish(content);
    }

    /** Runs {@code listener} once the content that is set now is durable. {@link #flush} must follow. */
    void whenStored(Runnable listener) {
        waitingListeners.add(listener);
    }

    void flush() {
        if (isWriting || (unwrittenContent == null && waitingListeners.isEmpty())) {
            return;
        }
        byte[] content = unwrittenContent;
        List<Runnable> listeners = waitingListeners;
        unwrittenContent = null;
        waitingListeners = new ArrayList<>();
        isWriting = true;
        writer.execute(() -> {
            if (content != null) {
                fileSystem.replaceFile(name, content);
            }
            core.execute(() -> {
                isWriting = false;
                listeners.forEach(Runnable::run);
            });
        });
    }
}
