package io.cinnabar.cli.timetable;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.cinnabar.cli.support.DateConverter;
import io.cinnabar.timetable.gtfs.AssignedNames;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.gtfs.Feed;
import io.cinnabar.timetable.gtfs.GtfsImport;
import io.cinnabar.timetable.gtfs.ImportSettings;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.rollingstock.RollingStock;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that select and complete the departures of a GTFS feed. */
public final class FeedOptions {
    private static final int DEFAULT_DAY_COUNT = 28;

    @Option(
            names = "--from",
            paramLabel = "DATE",
            converter = DateConverter.class,
            description =
                    "The first service date. Default: today in agency_timezone if the feed is valid, else its first date.")
    @Nullable
    LocalDate from;

    @Option(
            names = "--to",
            paramLabel = "DATE",
            converter = DateConverter.class,
            description = "The last service date, included. Default: the 28th day.")
    @Nullable
    LocalDate to;

    @Option(
            names = "--layouts",
            paramLabel = "CSV",
            description = "Coach layouts, besides the built-in first, standard and sleeper.")
    @Nullable
    Path layoutsFile;

    @Option(
            names = "--compositions",
            paramLabel = "CSV",
            description = "The coaches of each train. Default: one first and five standard.")
    @Nullable
    Path compositionsFile;

    @Option(
            names = "--train-column",
            paramLabel = "NAME",
            description = "The column of trips.txt or routes.txt with the train number. Default: trip_short_name.")
    @Nullable
    String trainColumn;

    @Option(
            names = "--train-names",
            paramLabel = "CSV",
            description = "Names for trips, and answers to an import's questions.")
    @Nullable
    Path trainNamesFile;

    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "Of --layouts, --compositions and --train-names, unless they have a byte order mark.")
    Charset encoding = UTF_8;

    @Option(names = "--feed-encoding", paramLabel = "NAME", description = "The same for the feed.")
    Charset feedEncoding = UTF_8;

    @Option(
            names = "--route-types",
            paramLabel = "N",
            split = ",",
            description = "The GTFS route types to import. Default: 2 and 100 to 117.")
    @Nullable
    Set<Integer> routeTypes;

    /** Returns the feed without a schedule for closing and retiring its departures. */
    public Timetable readUnscheduledTimetable(Path feedPath, PrintWriter err) {
        Timetable timetable = readTimetable(feedPath, null, null);
        timetable.requireDepartures();
        timetable.summary().warnings().forEach(warning -> err.println("warning: " + warning));
        return timetable;
    }

    Timetable readTimetable(Path feedPath, @Nullable Duration closeBefore, @Nullable Duration retireAfter) {
        RollingStock rollingStock = RollingStock.load(layoutsFile, compositionsFile, encoding);
        try (Feed feed = Feed.open(feedPath, feedEncoding)) {
            return GtfsImport.readTimetable(
                    feed,
                    new ImportSettings(
                            chooseDates(feed),
                            rollingStock,
                            requireNonNullElse(routeTypes, ImportSettings.RAIL_ROUTE_TYPES),
                            trainColumn,
                            trainNamesFile == null ? AssignedNames.NONE : AssignedNames.load(trainNamesFile, encoding),
                            closeBefore,
                            retireAfter));
        }
    }

    List<List<Train>> listCalendarOverlaps(Path feedPath, ImportSettings settings) {
        try (Feed feed = Feed.open(feedPath, feedEncoding)) {
            return GtfsImport.listCalendarOverlaps(feed, settings);
        }
    }

    private DateRange chooseDates(Feed feed) {
        if (from != null) {
            return new DateRange(from, to != null ? to : from.plusDays(DEFAULT_DAY_COUNT - 1));
        }
        DateRange suggested = GtfsImport.suggestDates(feed, Instant.now(), DEFAULT_DAY_COUNT);
        return to == null ? suggested : new DateRange(suggested.first(), to);
    }
}
