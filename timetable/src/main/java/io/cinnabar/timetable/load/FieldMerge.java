package io.cinnabar.timetable.load;

import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.timetable.gtfs.ImportSettings;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.match.DepartureRecord;
import io.cinnabar.timetable.match.Field;
import io.cinnabar.timetable.match.LoadedDeparture;
import io.cinnabar.timetable.match.Matching;
import io.cinnabar.timetable.match.Ownership;
import java.time.Instant;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;

/**
 * The definition that a departure gets from its train, by the ownership of each field.
 *
 * @param target the feed's definition, with the schedule that follows from the departure's stops
 * @param replacedFields differ from {@code target}, and take its value
 * @param keptFields differ from {@code target}, and keep the operator's value
 * @param disputedFields differ from {@code target}, and need the operator's decision
 */
record FieldMerge(
        DepartureDefinition target,
        DepartureRecord record,
        Set<Field> replacedFields,
        Set<Field> keptFields,
        Set<Field> disputedFields) {
    static FieldMerge compute(Timetable timetable, LoadOptions options, Matching.Match match, Field.Hasher hasher) {
        LoadedDeparture loaded = match.loaded();
        DepartureRecord previous = loaded == null ? null : loaded.getRecord();
        boolean overwrites = options.manualChanges() == LoadOptions.Policy.APPLY_FEED;
        DepartureDefinition feed = timetable.createDefinition(match.train(), match.id());
        DepartureDefinition target =
                loaded == null ? feed : deriveSchedule(timetable.settings(), feed, match.train(), loaded, overwrites);
        Set<Field> replacedFields = EnumSet.noneOf(Field.class);
        Set<Field> keptFields = EnumSet.noneOf(Field.class);
        Set<Field> disputedFields = EnumSet.noneOf(Field.class);
        Map<Field, Ownership> owners = new EnumMap<>(Field.class);
        for (Field field : Field.values()) {
            long feedHash = hasher.computeHash(field, feed);
            long targetHash = hasher.computeHash(field, target);
            Ownership imported = new Ownership(false, feedHash, targetHash);
            Ownership current = previous == null ? imported : previous.getOwnership(field);
            boolean differs = current.appliedHash() != targetHash;
            // The first import of a departure adopts the values that equal the feed's.
            boolean isManual =
                    current.isManual() && !overwrites && (differs || current.feedHash() != Ownership.UNKNOWN_HASH);
            owners.put(field, isManual ? new Ownership(true, feedHash, current.appliedHash()) : imported);
            if (differs && isManual) {
                boolean isDecided = options.manualChanges() == LoadOptions.Policy.KEEP_CLUSTER
                        || current.isFeedUnchanged(field, feed, feedHash);
                (isDecided ? keptFields : disputedFields).add(field);
            } else if (differs) {
                replacedFields.add(field);
            }
        }
        return new FieldMerge(
                target,
                DepartureRecord.create(options.feedName(), match.train(), previous, owners),
                replacedFields,
                keptFields,
                disputedFields);
    }

    boolean isEmpty() {
        return replacedFields.isEmpty() && keptFields.isEmpty() && disputedFields.isEmpty();
    }

    private static DepartureDefinition deriveSchedule(
            ImportSettings settings,
            DepartureDefinition feed,
            Train train,
            LoadedDeparture loaded,
            boolean overwrites) {
        Instant closeTime =
                loaded.hasManualStops() && !overwrites ? settings.computeCloseTime(loaded.getItinerary()) : null;
        return new DepartureDefinition(
                feed.id(),
                feed.stops(),
                feed.coaches(),
                closeTime == null ? feed.salesCloseTime() : closeTime,
                settings.computeRetireTime(
                        train.getItinerary().findLatestTime(loaded.getRecord().latestStopTime())));
    }
}
