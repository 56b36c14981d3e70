package io.cinnabar.cli.feed;

import io.cinnabar.cli.support.ClientCommand;
import io.cinnabar.cli.support.Json;
import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.feed.BookingExport;
import io.cinnabar.client.named.NamedBooking;
import io.cinnabar.protocol.events.EventCursor;
import io.cinnabar.timetable.csv.ManifestCsv;
import java.io.BufferedWriter;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code cinnabar export}. */
@Command(
        name = "export",
        description = "Writes every booking at one cursor of the change feed, without details, and prints that cursor.")
public final class ExportCommand extends ClientCommand {
    private static final int MAX_ATTEMPT_COUNT = 5;
    private static final long RETRY_DELAY_MILLIS = 200;

    /** {@code rowCount} counts a booking once for each of its departures. */
    private record Summary(String cursor, Instant time, long rowCount) {}

    @Parameters(
            paramLabel = "FILE",
            description = "Gets a line of JSON for each booking and departure. It must not exist.")
    Path file;

    @Option(names = "--csv", description = "Write CSV with one row for each seat.")
    boolean isCsv;

    @Override
    protected int run() throws IOException, InterruptedException {
        Path directory = file.toAbsolutePath().getParent();
        if (directory == null || !Files.isDirectory(directory) || Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
            throw new IllegalArgumentException("file=%s must be a new file in an existing directory".formatted(file));
        }
        BookingExport export = new BookingExport(getClient());
        Path partialFile = Files.createTempFile(directory, "export-", ".partial");
        partialFile.toFile().deleteOnExit();
        try {
            Summary summary = writeWithRetries(export, partialFile);
            Files.move(partialFile, file);
            printValue(
                    summary,
                    (_, out) -> out.printf(
                            "exported %d rows at %s, cursor %s%n",
                            summary.rowCount(), summary.time(), summary.cursor()));
            return ExitCode.OK;
        } catch (UncheckedIOException e) {
            throw e.getCause();
        } finally {
            Files.deleteIfExists(partialFile);
        }
    }

    /** A snapshot exists on one replica, so the export starts again if that one fails. */
    private Summary writeWithRetries(BookingExport export, Path target) throws IOException, InterruptedException {
        for (int attemptNumber = 1; ; attemptNumber++) {
            try {
                return writeBookings(export, target);
            } catch (CompletionException e) {
                if (attemptNumber == MAX_ATTEMPT_COUNT || !CinnabarException.isTransient(e.getCause())) {
                    throw e;
                }
                Thread.sleep(RETRY_DELAY_MILLIS << attemptNumber);
            }
        }
    }

    private Summary writeBookings(BookingExport export, Path target) throws IOException {
        try (FileOutputStream stream = new FileOutputStream(target.toFile());
                Writer output = new BufferedWriter(new OutputStreamWriter(stream, StandardCharsets.UTF_8))) {
            ManifestCsv csv = isCsv ? new ManifestCsv(output) : null;
            LongAdder rowCount = new LongAdder();
            EventCursor cursor = export.exportBookings(booking -> {
                rowCount.increment();
                writeBooking(booking, csv, output);
            });
            output.flush();
            stream.getFD().sync();
            return new Summary(cursor.toString(), Instant.ofEpochMilli(cursor.logTime()), rowCount.sum());
        }
    }

    private static void writeBooking(NamedBooking booking, @Nullable ManifestCsv csv, Writer output) {
        try {
            if (csv != null) {
                csv.writeBooking(booking);
            } else {
                output.append(Json.format(booking)).append('\n');
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
