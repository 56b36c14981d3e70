package io.cinnabar.cli.feed;

import io.cinnabar.cli.support.ClientCommand;
import io.cinnabar.cli.support.ExitCodes;
import io.cinnabar.cli.support.Json;
import io.cinnabar.cli.support.TimeConverter;
import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.feed.CursorException;
import io.cinnabar.client.feed.EventFeed;
import io.cinnabar.client.feed.EventPage;
import io.cinnabar.client.feed.NamedEvent;
import io.cinnabar.protocol.events.EventCursor;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code cinnabar events}. */
@Command(name = "events", description = "Prints the change feed, as one line of JSON for each event.")
public final class EventsCommand extends ClientCommand {
    private static final int PAGE_COUNT = 32_768;

    /** Where to start. The default is the oldest event. */
    static final class Start {
        @Option(
                names = "--after",
                paramLabel = "CURSOR",
                description =
                        "Start after the cursor of an event or an export, or `latest`. Default: the oldest event.")
        @Nullable
        String cursor;

        @Option(
                names = "--since",
                paramLabel = "TIME",
                converter = TimeConverter.class,
                description = "Start at this time, such as 2027-03-01T00:00:00+01:00.")
        @Nullable
        Instant time;
    }

    @ArgGroup
    Start start = new Start();

    @Option(
            names = "--until",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "End before this time. Without --follow, it fails unless that time has passed.")
    @Nullable
    Instant endTime;

    @Option(names = "--follow", description = "Wait for further events, through any outage.")
    boolean isFollowing;

    @Override
    protected int run() throws IOException {
        try {
            printEvents(new EventFeed(getClient()));
            return ExitCode.OK;
        } catch (CompletionException | CursorException | CinnabarException e) {
            Throwable failure = e instanceof CompletionException ? e.getCause() : e;
            if (!(failure instanceof CursorException)) {
                throw new CompletionException(failure);
            }
            getErr().println("error: " + failure.getMessage());
            return ExitCodes.REJECTED;
        }
    }

    private void printEvents(EventFeed feed) {
        EventCursor cursor = findStart(feed);
        // Sales could otherwise keep a slow reader from ever ending.
        EventCursor lastCursor = isFollowing ? null : feed.findLatestCursor().join();
        if (lastCursor != null && endTime != null && isBeforeEndTime(lastCursor.logTime())) {
            throw new IllegalArgumentException("--until %s is after the cluster's time %s; add --follow to wait for it"
                    .formatted(endTime, Instant.ofEpochMilli(lastCursor.logTime())));
        }
        Iterator<EventPage<NamedEvent>> stream = feed.streamPages(cursor).iterator();
        do {
            EventPage<NamedEvent> page = isFollowing
                    ? stream.next()
                    : feed.readPage(cursor, PAGE_COUNT, Duration.ZERO).join();
            // One write for each page, since the writer flushes every line.
            getOut().print(page.events().parallelStream()
                    .filter(event -> isBeforeEndTime(event.time().toEpochMilli())
                            && (start.time == null || !event.time().isBefore(start.time)))
                    .map(event -> Json.format(event) + "\n")
                    .collect(Collectors.joining()));
            cursor = page.nextCursor();
        } while (!getOut().checkError()
                && isBeforeEndTime(cursor.logTime())
                && (lastCursor == null || cursor.isBefore(lastCursor)));
    }

    private boolean isBeforeEndTime(long logTime) {
        return endTime == null || Instant.ofEpochMilli(logTime).isBefore(endTime);
    }

    private EventCursor findStart(EventFeed feed) {
        if (start.time != null) {
            return feed.findCursorAt(start.time).join();
        }
        try {
            return switch (start.cursor) {
                case null -> feed.findOldestCursor().join();
                case "latest" -> feed.findLatestCursor().join();
                default -> EventCursor.parse(start.cursor);
            };
        } catch (IllegalArgumentException e) {
            throw createUsageError(String.valueOf(e.getMessage()));
        }
    }
}
