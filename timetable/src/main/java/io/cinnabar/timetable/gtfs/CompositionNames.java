package io.cinnabar.timetable.gtfs;

import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.timetable.csv.TrainNumbers;
import io.cinnabar.timetable.itinerary.Alignment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Selects the names under which the compositions may list a train. */
public final class CompositionNames {
    /** The trains by each name that the feed itself gives them. */
    private final Map<String, List<Train>> trainsByName = new HashMap<>();

    CompositionNames(List<Train> trains) {
        for (Train train : trains) {
            Stream.of(train.getBaseName(), train.getAssignedName() == null ? train.getName() : train.getBaseName())
                    .distinct()
                    .forEach(name -> trainsByName
                            .computeIfAbsent(TrainNumbers.toKey(name), _ -> new ArrayList<>())
                            .add(train));
        }
    }

    /** Returns the names of {@code train} as the departure {@code id}, in order of precedence. */
    List<String> listNames(Train train, DepartureId id) {
        // A suffix identifies a departure, so the one in the cluster precedes the one that this edition would give.
        Stream<String> names = id.getTrain().startsWith(train.getBaseName() + "-")
                ? Stream.of(id.getTrain(), train.getName(), train.getBaseName())
                : Stream.of(train.getName(), train.getBaseName(), id.getTrain());
        return names.filter(name -> isOwnName(name, train) || !belongsToOtherTrain(name, train))
                .toList();
    }

    private static boolean isOwnName(String name, Train train) {
        return name.equals(train.getBaseName())
                || name.startsWith(train.getBaseName() + "-")
                || (train.getAssignedName() == null && name.equals(train.getName()))
                || TrainNumbers.toKey(name).equals(TrainNumbers.toKey(train.getBaseName()));
    }

    /** A departure keeps the name of an earlier edition, which this one may use for an unrelated train. */
    private boolean belongsToOtherTrain(String name, Train train) {
        List<Train> namesakes = trainsByName.getOrDefault(TrainNumbers.toKey(name), List.of());
        return !namesakes.isEmpty()
                && (namesakes.stream()
                                .anyMatch(other -> other.getAssignedName() == null
                                        && other.getDate().equals(train.getDate()))
                        || namesakes.stream()
                                .noneMatch(other ->
                                        new Alignment(other.getItinerary(), train.getItinerary()).hasCommonSection()));
    }
}
