package io.cinnabar.api.endpoint;

import io.cinnabar.api.http.Json;
import io.cinnabar.api.http.Response;
import io.cinnabar.client.named.SnapshotCursor;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.ScanPage;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Sends a snapshot scan as one JSON object, a page at a time. A cursor in the response would not work behind a load
 * balancer, because only one replica has the snapshot. Confined to {@link #eventLoop}.
 */
final class StreamedList<T> {
    private final String fieldName;
    private final SnapshotCursor<T> cursor;
    private final Function<T, ?> rowConverter;
    private final Executor eventLoop;
    private boolean isStarted;
    private boolean hasRows;

    StreamedList(String fieldName, SnapshotCursor<T> cursor, Function<T, ?> rowConverter, Executor eventLoop) {
        this.fieldName = fieldName;
        this.cursor = cursor;
        this.rowConverter = rowConverter;
        this.eventLoop = eventLoop;
    }

    CompletableFuture<Response> readPart() {
        return CompletableFuture.completedFuture(cursor)
                .thenComposeAsync(next -> next.readNextPage().thenApply(this::encodePage), eventLoop);
    }

    private Response encodePage(ScanPage<T> page) {
        ByteWriter json = new ByteWriter();
        if (!isStarted) {
            isStarted = true;
            json.writeBytes("{\"log_index\":%s,\"event_cursor\":\"%s\",\"%s\":["
                    .formatted(page.cursor().index(), page.cursor(), fieldName)
                    .getBytes(StandardCharsets.UTF_8));
        }
        for (T row : page.rows()) {
            if (hasRows) {
                json.writeByte(',');
            }
            hasRows = true;
            json.writeBytes(Json.write(rowConverter.apply(row)));
        }
        boolean isLast = page.status() == ScanPage.Status.LAST;
        if (isLast) {
            json.writeByte(']').writeByte('}');
        }
        return new Response(200, "application/json", json.toByteArray(), Map.of(), isLast ? null : this::readPart);
    }
}
