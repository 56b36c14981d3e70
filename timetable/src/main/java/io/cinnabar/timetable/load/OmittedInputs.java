package io.cinnabar.timetable.load;

import io.cinnabar.timetable.gtfs.DateRange;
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
            LoadOptions options,
            List<LoadedDeparture> departures,
            Matching matching,
            DepartureReader reader) {
        String feedName = options.feedName();
        DateRange dates = timetable.settings().dates();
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
                .filter(departure -> dates.contains(departure.getId().getServiceDate()))
                .toList();
        Set<String> mergedNames = timetable.trains().stream()
                .filter(train -> train.getMerge() != Train.Merge.NONE)
                .map(Train::getName)
                .collect(Collectors.toSet());
        Set<Input> inputs = EnumSet.noneOf(Input.class);
        List<Matching.Match> importedMatches =
                matching.matches().stream().filter(match -> match.isIn(dates)).toList();
        List<LoadedDeparture> comparedDepartures = new ArrayList<>(
                importedDepartures.stream().anyMatch(departure -> hasCurrentRecord(departure, feedName))
                        ? importedDepartures
                        : ownDepartures);
        if (options.manualChanges() == LoadOptions.Policy.APPLY_FEED) {
            importedMatches.stream()
                    .flatMap(match -> Stream.ofNullable(match.loaded()))
                    .filter(departure -> departure.belongsToOtherFeed(feedName))
                    .forEach(comparedDepartures::add);
        }
        for (LoadedDeparture departure : comparedDepartures) {
            Train train = trains.get(departure);
            boolean isStillMerged = train == null
                    ? mergedNames.contains(departure.getId().getTrain())
                    : train.getMerge() != Train.Merge.NONE;
            departure.getInputs().stream()
                    .filter(input -> input != Input.ASSIGNED_NAME && !(input == Input.TRAIN_NAMES && isStillMerged))
                    .forEach(inputs::add);
        }
        List<Train> newTrains = matching.listNewTrains();
        boolean needsHistory = !newTrains.isEmpty()
                || importedMatches.stream()
                        .flatMap(match -> Stream.ofNullable(match.loaded()))
                        .anyMatch(departure -> !hasCurrentRecord(departure, feedName));
        ImportHistory history =
                new ImportHistory(timetable, feedName, needsHistory ? reader.listAllDepartures() : List.of(), reader);
        Optional<Train> suspectedTrain = history.findOmittedMerge(newTrains);
        if (suspectedTrain.isPresent()) {
            inputs.add(Input.TRAIN_NAMES);
        }
        List<ImportRecord> records = new ArrayList<>(history.listNearestRecordsOfNewDates());
        if (ownDepartures.stream().noneMatch(departure -> hasCurrentRecord(departure, feedName))) {
            records.addAll(history.listNearestRecords());
            if (feedName.isEmpty()) {
                Stream.concat(
                                trains.keySet().stream().flatMap(departure -> Stream.ofNullable(departure.getRecord())),
                                matching.matches().stream()
                                        .flatMap(match -> history.findTripRecord(match.train()).stream()))
                        .filter(record -> !record.feedName().isEmpty())
                        .forEach(record -> {
                            inputs.add(Input.FEED_NAME);
                            records.add(record);
                        });
            }
        }
        records.stream()
                .flatMap(record -> record.inputs().stream())
                .filter(input -> input != Input.ASSIGNED_NAME && input != Input.TRAIN_NAMES)
                .forEach(inputs::add);
        inputs.removeAll(ImportRecord.listInputs(timetable.settings()));
        return new Result(inputs, suspectedTrain);
    }

    /** Only such a record shows that the last import of the departure's date under {@code feedName} lacked an input. */
    private static boolean hasCurrentRecord(LoadedDeparture departure, String feedName) {
        return departure.getRecord() != null
                && departure.getFeedName().equals(feedName)
                && !departure.isRetired()
                && !departure.getState().removedFromTimetable();
    }
}
