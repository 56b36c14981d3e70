package io.cinnabar.timetable.load;

import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.match.ImportRecord;
import io.cinnabar.timetable.match.ImportRecord.Input;
import io.cinnabar.timetable.match.LoadedDeparture;
import io.cinnabar.timetable.match.Matching;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the inputs that an import lacks, but that loaded the departures of its dates, or else of the nearest dates. */
final class OmittedInputs {
    private OmittedInputs() {}

    /** {@code suspectedTrain} is a new train that has no row, and may be a trip that rows merged. */
    record Result(Set<Input> inputs, Optional<Train> suspectedTrain) {}

    static Result findInputs(
            Timetable timetable,
            String feedName,
            List<LoadedDeparture> departures,
            Matching matching,
            DepartureReader reader) {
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
        List<Train> newTrains = matching.listNewTrains();
        ImportHistory history =
                new ImportHistory(timetable, feedName, newTrains.isEmpty() ? List.of() : reader.listAllDepartures());
        Optional<Train> suspectedTrain = history.findOmittedMerge(newTrains, reader);
        if (suspectedTrain.isPresent()) {
            inputs.add(Input.TRAIN_NAMES);
        }
        if (ownDepartures.isEmpty()) {
            List<ImportRecord> records = new ArrayList<>(history.listNearestRecords());
            if (feedName.isEmpty()) {
                Stream.concat(
                                trains.keySet().stream().flatMap(departure -> Stream.ofNullable(departure.getRecord())),
                                newTrains.stream().flatMap(train -> history.findTripRecord(train).stream()))
                        .filter(record -> !record.feedName().isEmpty())
                        .forEach(record -> {
                            inputs.add(Input.FEED_NAME);
                            records.add(record);
                        });
            }
            records.stream()
                    .flatMap(record -> record.inputs().stream())
                    .filter(input -> input != Input.ASSIGNED_NAME && input != Input.TRAIN_NAMES)
                    .forEach(inputs::add);
        }
        inputs.removeAll(ImportRecord.listInputs(timetable.settings()));
        return new Result(inputs, suspectedTrain);
    }
}
