package io.cinnabar.timetable.load;

import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.timetable.csv.InputException;
import io.cinnabar.timetable.gtfs.AssignedNames;
import io.cinnabar.timetable.gtfs.ImportSettings;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.match.FeedRecord;
import io.cinnabar.timetable.match.LoadedDeparture;
import io.cinnabar.timetable.match.Matching;
import io.cinnabar.timetable.match.Resolution;
import io.cinnabar.timetable.match.V1Record;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Compares the flags and merging rows of an import with the cluster's {@link FeedRecord}, and updates that. */
final class FeedInputs {
    private final DepartureReader reader;
    private final Timetable timetable;
    private final String feedName;
    private final Map<String, FeedRecord> recordsByFeedName;

    FeedInputs(DepartureReader reader, Timetable timetable, String feedName) {
        this.reader = reader;
        this.timetable = timetable;
        this.feedName = feedName;
        recordsByFeedName = FeedRecord.decodeAll(reader.readRecord(null).join());
    }

    FeedRecord getRecord() {
        return recordsByFeedName.getOrDefault(feedName, FeedRecord.EMPTY);
    }

    /**
     * Returns the stored flags and rows that the import lacks. The first import of a feed name is compared with the imports
     * without one, and any import with those of the feeds whose departures it takes over.
     */
    List<String> listOmittedInputs(Matching matching) {
        Map<String, FeedRecord> records = new TreeMap<>(recordsByFeedName);
        Set<String> comparedNames = new HashSet<>(Set.of(feedName));
        matching.matches().stream()
                .flatMap(match -> Stream.ofNullable(match.loaded()))
                .filter(departure -> departure.belongsToOtherFeed(feedName))
                .forEach(departure -> comparedNames.add(departure.getFeedName()));
        if (!records.keySet().containsAll(comparedNames)) {
            convertV1Records().forEach(records::putIfAbsent);
        }
        Set<String> omitted = new TreeSet<>();
        if (!records.containsKey(feedName) && !comparedNames.add("") && !records.isEmpty()) {
            omitted.add("--feed-name " + String.join(" or ", records.keySet()));
        }
        ImportSettings settings = timetable.settings();
        Set<String> rows = settings.assignedNames().listNamingRows();
        Map<String, String> flags = records.isEmpty() ? inferScheduleFlags(matching) : new HashMap<>();
        for (String name : comparedNames) {
            FeedRecord record = records.getOrDefault(name, FeedRecord.EMPTY);
            flags.putAll(record.flags());
            record.mergingRows().forEach((row, lastDate) -> {
                if (isRequired(lastDate) && !rows.contains(row)) {
                    omitted.add("--train-names row `%s`".formatted(row));
                }
            });
        }
        flags.keySet().removeAll(settings.listFlags().keySet());
        flags.forEach((flag, value) -> omitted.add((flag + " " + value).strip()));
        return List.copyOf(omitted);
    }

    /** Sends the record of this import, unless the cluster has it. */
    void storeRecord(FencedSubmitter submitter, Resolution resolution) {
        AssignedNames names = timetable.settings().assignedNames();
        Set<String> rows = names.listNamingRows();
        LocalDate expiryDate = Collections.min(List.of(
                        LocalDate.now(ZoneOffset.UTC), timetable.comparedDates().first()))
                .minusDays(Timetable.MAX_RUN_DAY_COUNT);
        Map<String, LocalDate> mergingRows = new HashMap<>(getRecord().mergingRows());
        mergingRows
                .entrySet()
                .removeIf(row -> isRequired(row.getValue())
                        ? !rows.contains(row.getKey())
                        : row.getValue().isBefore(expiryDate));
        timetable.trains().forEach(train -> mergingRows.putAll(names.listMergingRows(train)));
        Set<FeedRecord.IgnoredTrain> ignoredTrains = new HashSet<>(resolution.getIgnoredTrains());
        ignoredTrains.removeIf(ignored -> ignored.departure().getServiceDate().isBefore(expiryDate));
        Map<Long, LocalDate> mergedKeys = new HashMap<>(resolution.getMergedKeys());
        mergedKeys.values().removeIf(date -> date.isBefore(expiryDate));
        FeedRecord record = new FeedRecord(
                timetable.settings().listFlags(), mergingRows, mergedKeys, resolution.getCoupledPairs(), ignoredTrains);
        Map<String, FeedRecord> records = new TreeMap<>(recordsByFeedName);
        if (!record.equals(records.put(feedName, record))) {
            byte[] encoded = FeedRecord.encodeAll(records);
            if (encoded.length > Limits.MAX_FEED_RECORDS_BYTES) {
                throw new InputException(
                        "nothing was loaded, because the feed's %d merging rows and %d ignored trains make the feed records %d bytes long, above the limit of %d; use rows without a date, or import fewer dates"
                                .formatted(
                                        mergingRows.size(),
                                        ignoredTrains.size(),
                                        encoded.length,
                                        Limits.MAX_FEED_RECORDS_BYTES));
            }
            submitter.storeFeedRecords(encoded);
        }
    }

    private boolean isRequired(LocalDate lastDateOfRow) {
        return lastDateOfRow.equals(LocalDate.MAX)
                || timetable.settings().dates().contains(lastDateOfRow);
    }

    /** Returns the flags of each feed's latest loaded date, and as one more flag the merges that this import lacks. */
    private Map<String, FeedRecord> convertV1Records() {
        Map<String, LocalDate> latestDates = new HashMap<>();
        Map<String, FeedRecord> records = new HashMap<>();
        Set<String> sharedNames = timetable.settings().assignedNames().listSharedNames();
        List<DepartureSummary> summaries = new ArrayList<>(reader.listAllDepartures());
        summaries.sort(Comparator.comparing(summary -> summary.id().getServiceDate()));
        for (DepartureSummary summary : summaries.reversed()) {
            V1Record former = V1Record.parse(summary.state());
            if (former == null || summary.state().removedFromTimetable()) {
                continue;
            }
            LocalDate date = summary.id().getServiceDate();
            boolean isLatest =
                    latestDates.computeIfAbsent(former.feedName(), _ -> date).equals(date);
            FeedRecord record = records.computeIfAbsent(
                    former.feedName(), _ -> new FeedRecord(new HashMap<>(), Map.of(), Map.of(), Set.of(), Set.of()));
            for (String flag : former.flags()) {
                if (flag.equals(V1Record.MERGING_ROWS)
                        && !sharedNames.contains(summary.id().getTrain())) {
                    record.flags()
                            .put(flag, "rows that merge train=" + summary.id().getTrain());
                } else if (isLatest && !flag.equals(V1Record.MERGING_ROWS)) {
                    record.flags().put(flag, "");
                }
            }
        }
        return records;
    }

    /** Release 0.1 stored no flags, but its schedules show two. */
    private static Map<String, String> inferScheduleFlags(Matching matching) {
        Map<String, String> flags = new HashMap<>();
        for (Matching.Match match : matching.matches()) {
            LoadedDeparture departure = match.loaded();
            if (departure != null && !departure.isCreatedByOperator()) {
                if (departure.hasCloseTime()) {
                    flags.put("--close-before", "");
                }
                if (departure.getRetireTime() != null) {
                    flags.put("--retire-after", "");
                }
            }
        }
        return flags;
    }
}
