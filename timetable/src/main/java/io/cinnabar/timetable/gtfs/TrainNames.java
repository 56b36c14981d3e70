package io.cinnabar.timetable.gtfs;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Gives each run of one service date a train number of its own. The result depends only on that date's runs, so imports
 * of different date ranges agree.
 */
final class TrainNames {
    /** In order of how well they survive a new edition of the feed. */
    private static final List<Function<Run, String>> SUFFIXES = List.of(
            run -> run.calls().getFirst().station().code(),
            run -> run.calls().getLast().station().code(),
            TrainNames::formatStartTime,
            run -> run.calls().getFirst().station().code() + "-" + formatStartTime(run),
            run -> run.tripId() + "-" + formatStartTime(run));

    private TrainNames() {}

    static Map<String, Run> assignNames(List<Run> runs, LocalDate date, Warnings warnings) {
        Map<String, List<Run>> groups = new LinkedHashMap<>();
        for (Run run : runs) {
            groups.computeIfAbsent(run.number(), _ -> new ArrayList<>(1)).add(run);
        }
        Map<String, Run> named = new LinkedHashMap<>();
        for (List<Run> group : groups.values()) {
            List<Run> distinct = group.size() == 1 ? group : removeDuplicates(group, warnings);
            Function<Run, String> namer = chooseNamer(distinct, warnings);
            for (Run run : distinct) {
                String name = namer.apply(run);
                Run other = named.put(name, run);
                if (other != null) {
                    throw run.location()
                            .createError(
                                    "trip_id",
                                    run.tripId(),
                                    "gets train=%s on %s, as does the trip in line %d; change one trip_short_name"
                                            .formatted(
                                                    name, date, other.location().lineNumber()));
                }
            }
        }
        return named;
    }

    /** Two trips with the same number, stops and times are one train, whose seats must not be sold twice. */
    private static List<Run> removeDuplicates(List<Run> group, Warnings warnings) {
        Map<List<Call>, Run> distinct = new LinkedHashMap<>();
        for (Run run : group) {
            if (distinct.putIfAbsent(run.shiftCalls(), run) != null) {
                warnings.add(
                        run.location(),
                        "trip_id",
                        run.tripId(),
                        "repeats another trip's number, stops and times on one date, so they are one departure");
            }
        }
        return List.copyOf(distinct.values());
    }

    private static Function<Run, String> chooseNamer(List<Run> group, Warnings warnings) {
        boolean hasRepetition = group.stream().anyMatch(Run::isRepetition);
        if (!hasRepetition) {
            if (group.size() == 1) {
                return Run::number;
            }
            warnings.add(
                    group.get(1).location(),
                    "trip_short_name",
                    group.get(1).number(),
                    "is used twice on one date, so each of those trains gets a suffix");
        }
        // The name of a repetition always has its start time.
        Function<Run, String> suffix = SUFFIXES.stream()
                .skip(hasRepetition ? 2 : 0)
                .filter(candidate -> group.stream().map(candidate).distinct().count() == group.size())
                .findFirst()
                .orElse(SUFFIXES.getLast());
        return run -> Labels.toLabel(run.number() + "-" + suffix.apply(run));
    }

    private static String formatStartTime(Run run) {
        int seconds = run.getStartSeconds();
        return toTwoDigits(seconds / 3600)
                + toTwoDigits(seconds / 60 % 60)
                + (seconds % 60 == 0 ? "" : toTwoDigits(seconds % 60));
    }

    private static String toTwoDigits(int number) {
        return (number < 10 ? "0" : "") + number;
    }
}
