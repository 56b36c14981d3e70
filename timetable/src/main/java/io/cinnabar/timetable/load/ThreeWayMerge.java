package io.cinnabar.timetable.load;

import io.cinnabar.timetable.itinerary.Call;
import io.cinnabar.timetable.itinerary.Itinerary;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import io.cinnabar.timetable.match.DefinitionPart;
import io.cinnabar.timetable.match.ImportRecord;
import io.cinnabar.timetable.match.LoadedDeparture;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Compares each part of a loaded definition with the feed's, and with what the previous import recorded.
 *
 * @param replacedParts differ, and take the feed's value
 * @param keptParts differ, and keep the operator's value
 * @param disputedParts differ, and need the operator's decision
 */
record ThreeWayMerge(
        Set<DefinitionPart> replacedParts, Set<DefinitionPart> keptParts, Set<DefinitionPart> disputedParts) {

    static ThreeWayMerge compare(LoadedDeparture loaded, ImportRecord next, Policy policy) {
        ThreeWayMerge merge = new ThreeWayMerge(
                EnumSet.noneOf(DefinitionPart.class),
                EnumSet.noneOf(DefinitionPart.class),
                EnumSet.noneOf(DefinitionPart.class));
        ImportRecord previous = loaded.getRecord();
        for (DefinitionPart part : DefinitionPart.values()) {
            int loadedHash = loaded.getPartHashes().get(part.ordinal());
            int nextHash = next.partHashes().get(part.ordinal());
            if (loadedHash == nextHash) {
                continue;
            }
            // Release 0.1 did not record who loaded a definition. Its stops count as the feed's, and its coaches as an
            // operator's, because restoring a seat that was removed sells a seat that does not exist.
            boolean isManual = previous == null
                    ? loaded.isCreatedByOperator() || part == DefinitionPart.COACHES
                    : previous.partHashes().get(part.ordinal()) != loadedHash;
            // The feed's schedule is relative to the feed's times, and kept stops without times yield no other.
            isManual |= part == DefinitionPart.SCHEDULE
                    && merge.keptParts.contains(DefinitionPart.STOPS)
                    && !canComputeSchedule(loaded.getItinerary(), next);
            boolean isFeedUnchanged = previous != null && previous.getPartHash(part) == nextHash;
            if (policy == Policy.APPLY_FEED || !(isManual || loaded.belongsToOtherFeed(next.feedName()))) {
                merge.replacedParts.add(part);
            } else if (policy == Policy.KEEP_CLUSTER || isFeedUnchanged) {
                merge.keptParts.add(part);
            } else {
                merge.disputedParts.add(part);
            }
        }
        return merge;
    }

    /** Returns whether {@code itinerary} has the times from which the flags of {@code record} count. */
    static boolean canComputeSchedule(Itinerary itinerary, ImportRecord record) {
        List<Call> calls = itinerary.calls();
        return (!record.inputs().contains(ImportRecord.Input.RETIRE_AFTER)
                        || calls.getLast().hasTime())
                && (!record.inputs().contains(ImportRecord.Input.CLOSE_BEFORE)
                        || calls.subList(0, calls.size() - 1).stream()
                                .anyMatch(call -> call.pickupAllowed() && call.hasTime()));
    }

    boolean isEmpty() {
        return replacedParts.isEmpty() && keptParts.isEmpty() && disputedParts.isEmpty();
    }
}
