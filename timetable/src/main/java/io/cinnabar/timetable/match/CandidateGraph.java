package io.cinnabar.timetable.match;

import io.cinnabar.timetable.gtfs.Train;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Candidates by train and by departure, in the order in which they were given. */
record CandidateGraph(Map<Train, List<Candidate>> byTrain, Map<LoadedDeparture, List<Candidate>> byDeparture) {
    static CandidateGraph create(Stream<Candidate> candidates) {
        CandidateGraph graph = new CandidateGraph(new LinkedHashMap<>(), new LinkedHashMap<>());
        candidates.forEachOrdered(candidate -> {
            graph.byTrain
                    .computeIfAbsent(candidate.train(), _ -> new ArrayList<>(1))
                    .add(candidate);
            graph.byDeparture
                    .computeIfAbsent(candidate.departure(), _ -> new ArrayList<>(1))
                    .add(candidate);
        });
        return graph;
    }

    Stream<Candidate> streamCandidates() {
        return byTrain.values().stream().flatMap(List::stream);
    }

    /** Returns whether both the train and the departure of {@code candidate} have a candidate that outranks it. */
    boolean isCoincidence(Candidate candidate) {
        return Stream.of(
                        byTrain.getOrDefault(candidate.train(), List.of()),
                        byDeparture.getOrDefault(candidate.departure(), List.of()))
                .allMatch(others -> others.stream().anyMatch(other -> other.outranks(candidate)));
    }

    /** Returns the other candidates that have the train or the departure of {@code candidate}. */
    Stream<Candidate> streamAlternatives(Candidate candidate) {
        return Stream.concat(
                        byTrain.getOrDefault(candidate.train(), List.of()).stream(),
                        byDeparture.getOrDefault(candidate.departure(), List.of()).stream())
                .filter(other -> !other.equals(candidate));
    }
}
