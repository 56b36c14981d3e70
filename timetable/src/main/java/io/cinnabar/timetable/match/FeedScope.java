package io.cinnabar.timetable.match;

import io.cinnabar.timetable.gtfs.AssignedNames;
import io.cinnabar.timetable.gtfs.Timetable;
import java.time.LocalDate;

/**
 * Which departures a feed describes.
 *
 * @param isPartialFeed whether a departure that the feed lacks still runs, and stays on sale
 */
public record FeedScope(Timetable timetable, String feedName, boolean isPartialFeed) {
    /** Returns whether the import withdraws {@code departure} if the feed lacks it. */
    boolean isExpected(LoadedDeparture departure) {
        LocalDate date = departure.getId().getServiceDate();
        return !hasOtherSource(departure)
                && timetable.settings().dates().contains(date)
                && timetable.coveredDates().contains(date);
    }

    /** Returns whether a row of {@code --train-names} names {@code departure} as none of the feed's trains. */
    boolean isExcluded(LoadedDeparture departure) {
        AssignedNames.Status status = timetable.settings().assignedNames().findStatus(departure.getId());
        return isExpected(departure)
                ? (status == AssignedNames.Status.CANCELLED && departure.isProtected())
                        || (status == AssignedNames.Status.SEPARATE && acceptsSeparateRow(departure))
                : status != null;
    }

    /** A departure of release 0.1 has neither a record nor an origin, so an operator may have created it. */
    boolean acceptsSeparateRow(LoadedDeparture departure) {
        return !isExpected(departure) || (departure.getRecord() == null && departure.isProtected());
    }

    /** Returns whether a row for all departures declares that the feed does not describe {@code departure}. */
    public boolean isSeparate(LoadedDeparture departure) {
        AssignedNames names = timetable.settings().assignedNames();
        return (!isExpected(departure) && names.hasWildcard(departure.getId().getServiceDate()))
                || (hasOtherSource(departure) && names.hasWildcard(null));
    }

    /** Returns the import source that {@code departure} gets when it is withdrawn, which stores a cancellation. */
    public String createWithdrawalSource(LoadedDeparture departure) {
        return departure.isCancelled()
                        || (isExpected(departure)
                                && isExcluded(departure)
                                && timetable.settings().assignedNames().findStatus(departure.getId())
                                        == AssignedNames.Status.CANCELLED)
                ? LoadedDeparture.CANCELLED_PREFIX + departure.getSource()
                : departure.getSource();
    }

    private boolean hasOtherSource(LoadedDeparture departure) {
        return isPartialFeed
                || departure.isCreatedByOperator()
                || departure.isReopened()
                || departure.belongsToOtherFeed(feedName);
    }
}
