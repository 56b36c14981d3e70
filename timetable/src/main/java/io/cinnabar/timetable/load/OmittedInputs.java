package io.cinnabar.timetable.load;

import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Alignment;
import io.cinnabar.timetable.itinerary.ItineraryIndex;
import io.cinnabar.timetable.match.ImportRecord;
import io.cinnabar.timetable.match.ImportRecord.Input;
import io.cinnabar.timetable.match.LoadedDeparture;
import io.cinnabar.timetable.match.Matching;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the inputs that an import lacks, but that loaded the departures of its dates, or else of the adjacent dates. */
final class OmittedInputs {
    private OmittedInputs() {}

    static Set<Input> findInputs(
            Timetable timetable, String feedName, List<LoadedDeparture> departures, Matching matching) {
        Map<LoadedDeparture, Train> trains = new HashMap<>();
        matching.matches().stream()
                .filter(match -> match.loaded() != null)
                .forEach(match -> trains.put(match.loaded(), match.train()));
        List<LoadedDeparture> ownDepartures = departures.stream()
                .filter(departure -> !departure.isRetired()
                        && (trains.containsKey(departure)
                                ? !departure.belongsToOtherFeed(feedName)
                                : departure.getFeedName().equals(feedName)
                                        && !departure.isCreatedByOperator()
                                        && !departure.getState().removedFromTimetable()))
                .toList();
        List<LoadedDeparture> importedDepartures = ownDepartures.stream()
                .filter(departure ->
                        timetable.settings().dates().contains(departure.getId().getServiceDate()))
                .toList();
        Set<String> mergedNames = timetable.trains().stream()
                .filter(train -> train.getMerge() != Train.Merge.NONE)
                .map(Train::getName)
                .collect(Collectors.toSet());
        Set<Input> inputs = EnumSet.noneOf(Input.class);
        for (LoadedDeparture departure : importedDepartures.isEmpty() ? ownDepartures : importedDepartures) {
            Train train = trains.get(departure);
            boolean isStillMerged = train == null
                    ? mergedNames.contains(departure.getId().getTrain())
                    : train.getMerge() != Train.Merge.NONE;
            departure.getInputs().stream()
                    .filter(input -> input != Input.ASSIGNED_NAME && !(input == Input.TRAIN_NAMES && isStillMerged))
                    .forEach(inputs::add);
        }
        if (importedDepartures.isEmpty() && hasPartialMerge(timetable, ownDepartures)) {
            inputs.add(Input.TRAIN_NAMES);
        }
        if (feedName.isEmpty() && ownDepartures.isEmpty()) {
            trains.keySet().stream()
                    .filter(departure -> departure.belongsToOtherFeed(feedName))
                    .forEach(departure -> {
                        inputs.add(Input.FEED_NAME);
                        departure.getInputs().stream()
                                .filter(input -> input != Input.ASSIGNED_NAME && input != Input.TRAIN_NAMES)
                                .forEach(inputs::add);
                    });
        }
        inputs.removeAll(ImportRecord.listInputs(timetable.settings()));
        return inputs;
    }

    /** Returns whether a trip with neither a row nor a departure runs together with a train that rows had merged. */
    private static boolean hasPartialMerge(Timetable timetable, List<LoadedDeparture> departures) {
        Map<String, Boolean> isMergedByName = departures.stream()
                .collect(Collectors.toMap(
                        departure -> departure.getId().getTrain(),
                        departure -> departure.getInputs().contains(Input.TRAIN_NAMES),
                        Boolean::logicalOr));
        ItineraryIndex<Train> mergedIndex = new ItineraryIndex<>(
                timetable.trains().stream()
                        .filter(train -> isMergedByName.getOrDefault(train.getName(), false))
                        .toList(),
                Train::getItinerary);
        return timetable.trains().stream()
                .filter(train -> timetable.settings().dates().contains(train.getDate())
                        && train.getAssignedName() == null
                        && !isMergedByName.containsKey(train.getName()))
                .map(Train::getItinerary)
                .anyMatch(itinerary -> mergedIndex.findAlong(itinerary, Matching.MAX_SHIFT_SECONDS).stream()
                        .anyMatch(merged -> new Alignment(itinerary, merged.getItinerary()).isSimultaneous()));
    }
}
