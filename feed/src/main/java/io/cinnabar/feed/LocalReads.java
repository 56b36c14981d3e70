package io.cinnabar.feed;

import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.protocol.events.EventRead;
import io.cinnabar.protocol.events.EventReadResult;
import io.cinnabar.protocol.events.EventReadResult.Status;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Reads the local files in a few background tasks, and says why they lack something. Confined to core. */
final class LocalReads {
    /** Leaves the other background threads to checkpoints and details, however many consumers there are. */
    private static final int MAX_RUNNING_COUNT = 2;

    private static final int MAX_QUEUED_COUNT = 64;

    private record QueuedRead(EventRead read, int pageBytes, Consumer<EventReadResult> callback) {}

    private final FeedContext context;
    private final FeedWriter writer;
    private final Retention retention;
    private final FileReader reader;
    private final ArrayDeque<QueuedRead> queue = new ArrayDeque<>();
    private int runningCount;

    LocalReads(FeedContext context, FeedWriter writer, Retention retention) {
        this.context = context;
        this.writer = writer;
        this.retention = retention;
        reader = new FileReader(context.files);
    }

    /** A page has about {@code blockCount} blocks at most. */
    void read(EventRead read, int blockCount, Consumer<EventReadResult> callback) {
        if (!writer.isReadable() || queue.size() == MAX_QUEUED_COUNT) {
            callback.accept(EventReadResult.createFailure(Status.UNAVAILABLE));
        } else {
            queue.add(new QueuedRead(read, blockCount * context.settings.blockBytes(), callback));
            startReads();
        }
    }

    private void startReads() {
        for (; runningCount < MAX_RUNNING_COUNT && !queue.isEmpty(); runningCount++) {
            QueuedRead queued = queue.remove();
            boolean hasExecuted = hasExecuted(queued.read());
            context.runInBackground(() -> reader.read(queued.read(), queued.pageBytes()), result -> {
                runningCount--;
                startReads();
                queued.callback()
                        .accept(
                                result.status() == Status.MISSING
                                        ? explainAbsence(queued.read(), hasExecuted)
                                        : result);
            });
        }
    }

    private boolean hasExecuted(EventRead read) {
        EventCursor written = context.writtenCursor;
        long index = read.kind() == EventRead.Kind.EVENTS
                ? read.cursor().index() + 1
                : read.cursor().index();
        // The transfer may yet yield to a replay, which emits the events.
        boolean mayReplay = context.canReplay
                && context.isInUnstoredTransfer(read.kind() == EventRead.Kind.CURSOR_AT_TIME ? Long.MAX_VALUE : index);
        return written != null
                && !mayReplay
                && switch (read.kind()) {
                    case EVENTS -> read.cursor().isBefore(written);
                    case CURSOR_AT_TIME -> read.argument() <= written.logTime();
                    default -> !written.isBefore(read.cursor());
                };
    }

    private EventReadResult explainAbsence(EventRead read, boolean hasExecuted) {
        if (!hasExecuted) {
            return EventReadResult.createFailure(Status.UNAVAILABLE);
        }
        long logTime = read.kind() == EventRead.Kind.CURSOR_AT_TIME
                ? read.argument()
                : read.cursor().logTime();
        return EventReadResult.createFailure(retention.hasDropped(logTime) ? Status.EXPIRED : Status.MISSING);
    }
}
