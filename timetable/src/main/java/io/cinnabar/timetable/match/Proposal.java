package io.cinnabar.timetable.match;

import static java.util.Objects.requireNonNull;

import io.cinnabar.timetable.gtfs.AssignedNames;
import io.cinnabar.timetable.gtfs.AssignedNames.Status;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Alignment;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An answer to an identity question.
 *
 * @param status null if the departure is {@code train}
 * @param train null if the answer is about all candidates
 */
record Proposal(@Nullable Status status, @Nullable Train train) {
    private record Pair(LoadedDeparture departure, Train train, long distanceSeconds) {
        boolean isPlausible() {
            return distanceSeconds <= Matching.MAX_SHIFT_SECONDS
                    || (distanceSeconds < Alignment.UNRELATED
                            && departure.hasKeyOf(train)
                            && train.getDate().equals(departure.getId().getServiceDate()));
        }
    }

    /**
     * Proposes each departure's own train, or else the nearest free candidate that has its key and date or is within
     * {@link Matching#MAX_SHIFT_SECONDS}, because "none of these" would sell its seats again. A candidate that joins it to
     * another departure is ignored.
     */
    static Map<LoadedDeparture, Proposal> computeAll(
            Map<LoadedDeparture, Set<Train>> candidatesByDeparture, Matching matching, FeedScope scope) {
        Map<LoadedDeparture, Proposal> proposals = new HashMap<>();
        Map<Train, LoadedDeparture> owners = new HashMap<>();
        for (Matching.Match match : matching.matches()) {
            LoadedDeparture owner = match.loaded();
            if (owner != null && (owner.isProtected() || candidatesByDeparture.containsKey(owner))) {
                owners.put(match.train(), owner);
                proposals.put(owner, new Proposal(null, match.train()));
            }
        }
        List<Pair> pairs = candidatesByDeparture.entrySet().stream()
                .filter(entry -> !proposals.containsKey(entry.getKey()))
                .flatMap(entry -> entry.getValue().stream()
                        .map(train ->
                                new Pair(entry.getKey(), train, entry.getKey().estimateDistance(train))))
                .filter(Pair::isPlausible)
                .sorted(Comparator.comparingLong(Pair::distanceSeconds))
                .toList();
        for (Pair pair : pairs) {
            if (!proposals.containsKey(pair.departure())
                    && owners.putIfAbsent(pair.train(), pair.departure()) == null) {
                proposals.put(pair.departure(), new Proposal(null, pair.train()));
            }
        }
        for (Pair pair : pairs) {
            if (!proposals.containsKey(pair.departure())
                    && !new Alignment(
                                    requireNonNull(owners.get(pair.train())).getItinerary(),
                                    pair.departure().getItinerary())
                            .hasCommonSection()) {
                proposals.put(pair.departure(), new Proposal(Status.IGNORE, pair.train()));
            }
        }
        candidatesByDeparture
                .keySet()
                .forEach(departure -> proposals.putIfAbsent(departure, createAbsence(departure, scope)));
        return proposals;
    }

    /** Returns the answer "none of these". */
    static Proposal createAbsence(LoadedDeparture departure, FeedScope scope) {
        return new Proposal(scope.isExpected(departure) ? Status.CANCELLED : Status.SEPARATE, null);
    }

    String formatRow(LoadedDeparture departure, String questionId) {
        return AssignedNames.formatRow(train, departure.getId(), status, questionId);
    }

    String describe(LoadedDeparture departure) {
        if (train == null) {
            return "%s is none of its candidates; if it is one, its seats are sold twice".formatted(departure.getId());
        }
        return (status == null ? "%s is %s" : "%s stays as it is, and %s is not loaded")
                .formatted(departure.getId(), train);
    }
}
