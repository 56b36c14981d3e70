package io.cinnabar.api.endpoint;

import io.cinnabar.api.http.Json;
import io.cinnabar.api.http.ProblemException;
import io.cinnabar.api.http.ProblemType;
import io.cinnabar.api.http.Response;
import io.cinnabar.client.named.SnapshotCursor;
import io.cinnabar.client.transport.Transport;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.ScanPage;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * Sends a snapshot scan as one JSON object, in parts of bounded size. A cursor in the response would not work behind a
 * load balancer, because only one replica has the snapshot. Confined to {@link #eventLoop}.
 */
final class StreamedList<T> implements Response.Continuation {
    /** A part ends with the row that takes it to this size. */
    static final int PART_BYTES = 64 * 1024;

    /** The heap of the largest decoded page, which a list holds while its client reads. */
    private static final int MAX_PAGE_BYTES = 2560 * 1024;

    private static final int HEAP_DIVISOR = 16;

    private final String fieldName;
    private final SnapshotCursor<T> cursor;
    private final Function<T, ?> rowConverter;
    private final Executor eventLoop;
    private final Semaphore permits;
    private Iterator<T> unsentRows = Collections.emptyIterator();
    private boolean hasLastPage;
    private boolean isStarted;
    private boolean hasRows;

    /** {@code permits} is a result of {@link #createPermits}. */
    StreamedList(
            String fieldName,
            SnapshotCursor<T> cursor,
            Function<T, ?> rowConverter,
            Executor eventLoop,
            Semaphore permits) {
        this.fieldName = fieldName;
        this.cursor = cursor;
        this.rowConverter = rowConverter;
        this.eventLoop = eventLoop;
        this.permits = permits;
    }

    /** Returns the limit of one route's lists. They last for minutes, so they share no memory with other reads. */
    static Semaphore createPermits() {
        return new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR / MAX_PAGE_BYTES, 1, 64));
    }

    /** Returns the first part. */
    CompletableFuture<Response> startResponse() {
        if (!permits.tryAcquire()) {
            throw new ProblemException(
                    ProblemType.OVERLOADED, "the memory for lists of %s is in use".formatted(fieldName));
        }
        return readPart();
    }

    @Override
    public CompletableFuture<Response> readPart() {
        return CompletableFuture.completedFuture(cursor)
                .thenComposeAsync(
                        next -> unsentRows.hasNext()
                                ? CompletableFuture.completedFuture(encodePart(new ByteWriter()))
                                : next.readNextPage().thenApply(this::beginPage),
                        eventLoop)
                .whenComplete((part, failure) -> {
                    if (failure != null || part.continuation() == null) {
                        abandon();
                    }
                });
    }

    @Override
    public void abandon() {
        permits.release();
        if (!hasLastPage) {
            Transport.tryExecute(eventLoop, cursor::endScan);
        }
    }

    private Response beginPage(ScanPage<T> page) {
        ByteWriter json = new ByteWriter();
        if (!isStarted) {
            isStarted = true;
            json.writeBytes("{\"log_index\":%s,\"event_cursor\":\"%s\",\"%s\":["
                    .formatted(page.cursor().index(), page.cursor(), fieldName)
                    .getBytes(StandardCharsets.UTF_8));
        }
        unsentRows = page.rows().iterator();
        hasLastPage = page.status() == ScanPage.Status.LAST;
        return encodePart(json);
    }

    private Response encodePart(ByteWriter json) {
        while (unsentRows.hasNext() && json.getLength() < PART_BYTES) {
            if (hasRows) {
                json.writeByte(',');
            }
            hasRows = true;
            json.writeBytes(Json.write(rowConverter.apply(unsentRows.next())));
        }
        boolean isLast = hasLastPage && !unsentRows.hasNext();
        if (isLast) {
            json.writeByte(']').writeByte('}');
        }
        return new Response(200, "application/json", json.toByteArray(), Map.of(), isLast ? null : this);
    }
}
