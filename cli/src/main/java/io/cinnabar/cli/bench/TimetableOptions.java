package io.cinnabar.cli.bench;

import io.cinnabar.cli.timetable.FeedOptions;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.timetable.gtfs.Timetable;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags that replace the generated timetable of a local cluster by a feed. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class TimetableOptions {
    @Option(
            names = "--gtfs",
            paramLabel = "FEED",
            description = "A GTFS directory or zip, instead of a generated timetable.")
    @Nullable
    Path feedPath;

    @Mixin
    FeedOptions feedOptions;

    /** Returns the departures of the feed, if one was given, and prints its warnings to {@code errorOutput}. */
    Optional<List<DepartureDefinition>> readFeed(PrintWriter errorOutput) {
        return readTimetable(errorOutput).map(Timetable::listDepartures);
    }

    Optional<Timetable> readTimetable(PrintWriter errorOutput) {
        return Optional.ofNullable(feedPath).map(path -> feedOptions.readUnscheduledTimetable(path, errorOutput));
    }
}
