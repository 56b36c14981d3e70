package io.cinnabar.timetable.gtfs;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/** Names the trains of one service date. A name applies only to a train that the cluster does not have yet. */
final class TrainNames {
    private static final List<Function<Train, String>> SUFFIXES = List.of(
            train -> train.getItinerary().calls().getFirst().station().code(),
            train -> train.getItinerary().calls().getLast().station().code(),
            TrainNames::formatStartTime,
            train -> train.getItinerary().calls().getFirst().station().code() + "-" + formatStartTime(train),
            train -> train.getTripId() + "-" + formatStartTime(train));

    private static final int START_TIME_SUFFIX_INDEX = 2;

    private TrainNames() {}

    static void assignNames(List<Train> trains, Warnings warnings) {
        Map<String, List<Train>> groups = new LinkedHashMap<>();
        Map<String, Train> trainsByName = new HashMap<>();
        for (Train train : trains) {
            AssignedNames.Assignment assignment = train.getAssignment();
            if (assignment == null) {
                groups.computeIfAbsent(train.getBaseName(), _ -> new ArrayList<>(1))
                        .add(train);
                continue;
            }
            train.setName(
                    train.getRun().isRepetition() && !assignment.hasStartTime()
                            ? addSuffix(assignment.name(), formatStartTime(train))
                            : assignment.name());
            Train other = trainsByName.put(train.getName(), train);
            if (other != null) {
                throw train.getRun()
                        .location()
                        .createError("--train-names gives train=%s on %s to both %s and %s"
                                .formatted(train.getName(), train.getDate(), other, train));
            }
        }
        for (List<Train> group : groups.values()) {
            Function<Train, String> namer = chooseNamer(group, warnings);
            for (Train train : group) {
                train.setName(namer.apply(train));
                if (trainsByName.containsKey(train.getName())) {
                    train.setName(train.findFreeName(name -> !trainsByName.containsKey(name)));
                }
                trainsByName.put(train.getName(), train);
            }
        }
    }

    /** Returns the first name with a suffix that {@code isFree} accepts. */
    static String findFreeName(Train train, Predicate<String> isFree) {
        String timedName = addSuffix(train.getBaseName(), formatStartTime(train));
        String name = timedName;
        for (int count = 2; !isFree.test(name); count++) {
            name = addSuffix(timedName, Integer.toString(count));
        }
        return name;
    }

    private static Function<Train, String> chooseNamer(List<Train> group, Warnings warnings) {
        boolean hasRepetition = group.stream().anyMatch(train -> train.getRun().isRepetition());
        if (!hasRepetition) {
            if (group.size() == 1) {
                return Train::getBaseName;
            }
            warnings.add(
                    group.get(1).getRun().location(),
                    "train",
                    group.get(1).getBaseName(),
                    "is used twice on one date, so each of those trains gets a suffix");
        }
        Function<Train, String> suffix = SUFFIXES.stream()
                .skip(hasRepetition ? START_TIME_SUFFIX_INDEX : 0)
                .filter(candidate -> group.stream().map(candidate).distinct().count() == group.size())
                .findFirst()
                .orElse(SUFFIXES.getLast());
        return train -> addSuffix(train.getBaseName(), suffix.apply(train));
    }

    private static String addSuffix(String name, String suffix) {
        return Labels.toLabel(name + "-" + suffix);
    }

    private static String formatStartTime(Train train) {
        int seconds = train.getItinerary().calls().getFirst().departureSeconds()
                + train.getRun().shiftSeconds();
        return String.format(Locale.ROOT, "%02d%02d", seconds / 3600, seconds / 60 % 60)
                + (seconds % 60 == 0 ? "" : String.format(Locale.ROOT, "%02d", seconds % 60));
    }
}
