package io.cinnabar.recovery.replay;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.recovery.RecoveryContext;
import io.cinnabar.recovery.Timeline;
import io.cinnabar.recovery.feed.EntryQueue;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.ScratchFile;
import io.cinnabar.storage.file.StorageException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps pulled entries in scratch files until the log can take them, so that they cross the network only once. They
 * are a cache: nothing is synced, and a crash drops them. Confined to the core thread.
 */
public final class EntrySpool {
    // In chunks of the recovery settings.
    private static final int OUTPUT_CHUNKS = 8;
    private static final int MIN_BLOCK_CHUNKS = 4;
    private static final int MAX_BLOCK_CHUNKS = 8;
    private static final int FILE_CHUNKS = 128;

    private final RecoveryContext context;
    private final Timeline timeline;
    private final Supplier<ScratchFile> fileFactory;
    private final long chunkBytes;

    // Entries pass from the input through the blocks to the output, or skip the blocks while there are none.
    private final EntryQueue input = new EntryQueue();
    private final ArrayDeque<ScratchFile.Block> blocks = new ArrayDeque<>();
    private final ArrayDeque<ScratchFile> files = new ArrayDeque<>();
    private boolean isWriting;
    private boolean isReading;
    private boolean isClosed;
    private @Nullable StorageException failure;

    /** @param fileFactory is called on background threads */
    public EntrySpool(RecoveryContext context, Timeline timeline, Supplier<ScratchFile> fileFactory) {
        this.context = context;
        this.timeline = timeline;
        this.fileFactory = fileFactory;
        chunkBytes = context.settings().chunkBytes();
    }

    void addEntries(List<LogEntry> entries) {
        input.addAll(entries);
    }

    /** Moves entries in order to {@code output} while that is short, and otherwise to the disk. Call it regularly. */
    void moveEntries(EntryQueue output) {
        if (isClosed || failure != null) {
            return;
        }
        if (!isReading && output.getByteCount() < OUTPUT_CHUNKS * chunkBytes) {
            if (!blocks.isEmpty()) {
                startRead(blocks.remove(), output);
            } else if (!isWriting) {
                output.addAll(input.removeFirstEntries(MAX_BLOCK_CHUNKS * chunkBytes));
            }
        }
        if (!isWriting && input.getByteCount() >= MIN_BLOCK_CHUNKS * chunkBytes) {
            startWrite(input.removeFirstEntries(MAX_BLOCK_CHUNKS * chunkBytes));
        }
    }

    boolean isEmpty() {
        return input.getByteCount() == 0 && blocks.isEmpty() && !isWriting && !isReading && failure == null;
    }

    /** Returns the bytes that wait for the disk. */
    long getInputBytes() {
        return input.getByteCount();
    }

    /** Returns why entries were lost, after which the spool moves nothing. */
    @Nullable
    StorageException getFailure() {
        return failure;
    }

    void close() {
        isClosed = true;
        while (!isWriting && !isReading && !files.isEmpty()) {
            context.background().execute(files.remove()::close);
        }
    }

    private void startWrite(List<LogEntry> entries) {
        timeline.recordEvent("log_spooled");
        isWriting = true;
        ScratchFile last = files.peekLast();
        if (last == null || last.getLength() >= FILE_CHUNKS * chunkBytes) {
            runInBackground(true, fileFactory, file -> {
                files.add(file);
                startWrite(entries);
            });
        } else {
            runInBackground(true, () -> last.appendBlock(encodeEntries(entries)), blocks::add);
        }
    }

    private void startRead(ScratchFile.Block block, EntryQueue output) {
        isReading = true;
        while (!files.getFirst().equals(block.file())) {
            context.background().execute(files.remove()::close);
        }
        runInBackground(false, () -> decodeEntries(block.readBytes()), output::addAll);
    }

    private <T> void runInBackground(boolean isWrite, Supplier<T> task, Consumer<T> resultHandler) {
        context.background().execute(() -> {
            try {
                T result = task.get();
                context.core().execute(() -> finishTask(isWrite, () -> resultHandler.accept(result)));
            } catch (StorageException e) {
                context.core().execute(() -> finishTask(isWrite, () -> failure = e));
            }
        });
    }

    private void finishTask(boolean isWrite, Runnable outcome) {
        if (isWrite) {
            isWriting = false;
        } else {
            isReading = false;
        }
        outcome.run();
        if (isClosed) {
            close();
        }
    }

    private static ByteWriter encodeEntries(List<LogEntry> entries) {
        int byteCount = entries.stream().mapToInt(LogEntry::getEncodedLength).sum();
        ByteWriter writer = new ByteWriter(byteCount + FileSystem.BLOCK_BYTES);
        entries.forEach(entry -> entry.encode(writer));
        return writer;
    }

    private static List<LogEntry> decodeEntries(byte[] bytes) {
        List<LogEntry> entries = new ArrayList<>();
        for (ByteReader reader = new ByteReader(bytes); reader.getRemaining() > 0; ) {
            entries.add(LogEntry.decode(reader));
        }
        return entries;
    }
}
