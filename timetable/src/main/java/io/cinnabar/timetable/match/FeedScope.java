package io.cinnabar.timetable.match;

import io.cinnabar.timetable.gtfs.AssignedNames;
import io.cinnabar.timetable.gtfs.Timetable;
import java.time.LocalDate;

/**
 * Which departures a feed describes.
 *
 * @param isPartialFeed whether a departure that the feed lacks still runs, and stays on sale
 */
public record FeedScope(Timetable timetable, String feedName, boolean isPartialFeed, boolean overwritesManual) {
    /** Returns whether the import withdraws {@code departure} if the feed lacks it. */
    boolean isExpected(LoadedDeparture departure) {
        return !hasOtherSource(departure) && isInScope(departure);
    }

    /** Returns whether {@code departure} is on an imported date that the feed covers, and belongs to no other feed. */
    public boolean isInScope(LoadedDeparture departure) {
        LocalDate date = departure.getId().getServiceDate();
        return !departure.belongsToOtherFeed(feedName)
                && timetable.settings().dates().contains(date)
                && timetable.coveredDates().contains(date);
    }

    public boolean isImported(Matching.Match match) {
        return match.isIn(timetable.settings().dates());
    }

    /** Returns whether the import gives the match's departure its train, unless that needs a decision. */
    boolean isLoaded(Matching.Match match) {
        return isImported(match)
                && (overwritesManual
                        || match.loaded() == null
                        || !match.loaded().isRetired());
    }

    /** Returns whether a row for all departures declares that the feed does not describe {@code departure}. */
    public boolean isSeparate(LoadedDeparture departure) {
        AssignedNames names = timetable.settings().assignedNames();
        return (!isExpected(departure) && names.hasWildcard(departure.getId().getServiceDate()))
                || (hasOtherSource(departure) && names.hasWildcard(null));
    }

    private boolean hasOtherSource(LoadedDeparture departure) {
        return isPartialFeed
                || departure.isCreatedByOperator()
                || departure.isReopened()
                || departure.belongsToOtherFeed(feedName);
    }
}
