package io.cinnabar.timetable.itinerary;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Which call of a train's new itinerary is each call of its old one. Bookings follow this mapping, so an uncertain call
 * counts as removed. A name outranks a code, because feeds give the ids of stations to other stations.
 */
public final class StopMapping {
    private static final int REMOVED = -1;

    private final Itinerary before;
    private final Itinerary after;
    private final List<Integer> newIndexes;

    /**
     * @param isNameInUse accepts the names that still denote a station, which therefore was not renamed
     * @param feedStations the stations at which the new edition's trains call
     */
    public StopMapping(Itinerary before, Itinerary after, Predicate<String> isNameInUse, Set<Station> feedStations) {
        this.before = before;
        this.after = after;
        List<Station> oldStations = listStations(before);
        List<Station> newStations = listStations(after);
        if (oldStations.equals(newStations)) {
            newIndexes = IntStream.range(0, oldStations.size()).boxed().toList();
        } else {
            newIndexes = new ArrayList<>(Collections.nCopies(oldStations.size(), REMOVED));
            mapCalls(listOldKeys(oldStations, newStations, isNameInUse), listKeys(newStations));
            removeUncertainCalls(feedStations);
        }
    }

    /** Returns the new index of each old call, or -1. */
    public List<Integer> getNewIndexes() {
        return newIndexes;
    }

    /** Returns whether the old first and last call remain, in that order. */
    public boolean keepsEnds() {
        return newIndexes.getFirst() != REMOVED && newIndexes.getFirst() < newIndexes.getLast();
    }

    /** Returns whether any new call is added, reordered or at another time. */
    public boolean gainsSection() {
        int nextIndex = 0;
        for (int index = 0; index < newIndexes.size(); index++) {
            if (newIndexes.get(index) != REMOVED) {
                long shiftSeconds = computeShift(index);
                if (newIndexes.get(index) != nextIndex++ || (shiftSeconds > 0 && shiftSeconds != Alignment.UNRELATED)) {
                    return true;
                }
            }
        }
        return nextIndex < after.calls().size() || new Alignment(before, after).hasShiftedLeg();
    }

    private long computeShift(int oldIndex) {
        return Alignment.computeShift(before, oldIndex, after, newIndexes.get(oldIndex));
    }

    /** Gives a renamed station its new key. A code is evidence of that only if the train's other stations keep theirs. */
    private static List<String> listOldKeys(
            List<Station> oldStations, List<Station> newStations, Predicate<String> isNameInUse) {
        List<String> oldKeys = listKeys(oldStations);
        Set<String> newKeys = Set.copyOf(listKeys(newStations));
        if (oldStations.stream()
                .anyMatch(station -> newKeys.contains(toKey(station)) && !newStations.contains(station))) {
            return oldKeys;
        }
        Map<String, String> addedKeysByCode = new HashMap<>();
        newStations.stream()
                .filter(station -> !oldKeys.contains(toKey(station)))
                .forEach(station -> addedKeysByCode.put(station.code(), toKey(station)));
        return oldStations.stream()
                .map(station -> newKeys.contains(toKey(station))
                                || (!station.name().isEmpty() && isNameInUse.test(station.name()))
                        ? toKey(station)
                        : addedKeysByCode.getOrDefault(station.code(), toKey(station)))
                .toList();
    }

    /** Maps the stations with one call in both itineraries, and then the other calls between each two of those. */
    private void mapCalls(List<String> oldKeys, List<String> newKeys) {
        Map<String, List<Integer>> newCalls = groupIndexes(newKeys, 0, newKeys.size());
        Set<String> uniqueKeys = new HashSet<>();
        groupIndexes(oldKeys, 0, oldKeys.size()).forEach((key, oldIndexes) -> {
            List<Integer> candidates = newCalls.getOrDefault(key, List.of());
            if (oldIndexes.size() == 1 && candidates.size() == 1) {
                newIndexes.set(oldIndexes.getFirst(), candidates.getFirst());
                uniqueKeys.add(key);
            }
        });
        removeReorderedCalls();
        int oldStart = 0;
        int newStart = 0;
        for (int oldEnd = 0; oldEnd <= oldKeys.size(); oldEnd++) {
            int newEnd = oldEnd < oldKeys.size() ? newIndexes.get(oldEnd) : newKeys.size();
            if (newEnd != REMOVED) {
                Map<String, List<Integer>> candidates = groupIndexes(newKeys, newStart, newEnd);
                candidates.keySet().removeIf(uniqueKeys::contains);
                groupIndexes(oldKeys, oldStart, oldEnd)
                        .forEach((key, oldIndexes) ->
                                mapRepeatedCalls(oldIndexes, candidates.getOrDefault(key, List.of())));
                oldStart = oldEnd + 1;
                newStart = Math.max(newStart, newEnd + 1);
            }
        }
    }

    /** A call that changes both its order and its time is another visit of its station. */
    private void removeReorderedCalls() {
        List<Integer> indexes = List.copyOf(newIndexes);
        for (int first = 0; first < indexes.size(); first++) {
            for (int second = first + 1; second < indexes.size(); second++) {
                if (indexes.get(second) != REMOVED && indexes.get(second) < indexes.get(first)) {
                    IntStream.of(first, second)
                            .filter(index -> Alignment.computeShift(before, index, after, indexes.get(index)) != 0)
                            .forEach(index -> newIndexes.set(index, REMOVED));
                }
            }
        }
    }

    /** A call at another time may be at another station of its name, or be another call at its station. */
    private void removeUncertainCalls(Set<Station> feedStations) {
        List<Integer> oldIndexes = IntStream.range(0, newIndexes.size())
                .filter(index -> newIndexes.get(index) != REMOVED)
                .boxed()
                .toList();
        long commonShiftSeconds =
                oldIndexes.stream().mapToLong(this::computeShift).min().orElse(0);
        for (int oldIndex : oldIndexes) {
            int newIndex = newIndexes.get(oldIndex);
            long shiftSeconds = computeShift(oldIndex);
            long ownShiftSeconds = shiftSeconds == Alignment.UNRELATED ? 0 : shiftSeconds - commonShiftSeconds;
            Station station = before.calls().get(oldIndex).station();
            if ((shiftSeconds > 0
                            && (feedStations.contains(station) || mayBeRenamed(station))
                            && !station.equals(after.calls().get(newIndex).station()))
                    || hasCloserCall(before, oldIndex, after, ownShiftSeconds)
                    || hasCloserCall(after, newIndex, before, ownShiftSeconds)) {
                newIndexes.set(oldIndex, REMOVED);
            }
        }
    }

    /**
     * Returns whether the train still calls at both the code and the name of {@code station}. Only an unchanged sequence
     * of names shows that the codes have moved, and not the names.
     */
    private boolean mayBeRenamed(Station station) {
        List<Station> newStations = listStations(after);
        List<String> newKeys = listKeys(newStations);
        return newKeys.contains(toKey(station))
                && !newKeys.equals(listKeys(listStations(before)))
                && newStations.stream().anyMatch(other -> other.code().equals(station.code()));
    }

    /** Returns whether {@code other} calls at the code or name of call {@code index}, less than {@code seconds} from it. */
    private static boolean hasCloserCall(Itinerary itinerary, int index, Itinerary other, long seconds) {
        Station station = itinerary.calls().get(index).station();
        return IntStream.range(0, other.calls().size())
                .anyMatch(otherIndex ->
                        station.matches(other.calls().get(otherIndex).station())
                                && Alignment.computeShift(itinerary, index, other, otherIndex) < seconds);
    }

    /** If the count of calls changes, only equal times identify one. */
    private void mapRepeatedCalls(List<Integer> oldIndexes, List<Integer> candidates) {
        boolean hasSameCalls = oldIndexes.size() == candidates.size()
                && (candidates.size() == 1
                        || IntStream.range(0, candidates.size())
                                .allMatch(position -> before.calls()
                                        .get(oldIndexes.get(position))
                                        .station()
                                        .equals(after.calls()
                                                .get(candidates.get(position))
                                                .station())));
        for (int position = 0; position < oldIndexes.size(); position++) {
            int oldIndex = oldIndexes.get(position);
            List<Integer> matches = hasSameCalls
                    ? List.of(candidates.get(position))
                    : candidates.stream()
                            .filter(newIndex -> Alignment.computeShift(before, oldIndex, after, newIndex) == 0)
                            .toList();
            if (matches.size() == 1 && !newIndexes.contains(matches.getFirst())) {
                newIndexes.set(oldIndex, matches.getFirst());
            }
        }
    }

    private static Map<String, List<Integer>> groupIndexes(List<String> keys, int startIndex, int endIndex) {
        return IntStream.range(startIndex, endIndex).boxed().collect(Collectors.groupingBy(keys::get));
    }

    private static List<Station> listStations(Itinerary itinerary) {
        return itinerary.calls().stream().map(Call::station).toList();
    }

    private static List<String> listKeys(List<Station> stations) {
        return stations.stream().map(StopMapping::toKey).toList();
    }

    /** No name has a line break. */
    private static String toKey(Station station) {
        return station.name().isEmpty() ? "\n" + station.code() : station.name();
    }
}
