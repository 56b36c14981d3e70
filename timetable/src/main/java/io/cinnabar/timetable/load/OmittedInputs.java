package io.cinnabar.timetable.load;

import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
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
        inputs.removeAll(ImportRecord.listInputs(timetable.settings()));
        return inputs;
    }
}
