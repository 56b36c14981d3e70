package io.cinnabar.timetable.load;

import io.cinnabar.timetable.csv.InputException;
import io.cinnabar.timetable.match.ImportRecord;

/**
 * The operator's decisions about an import's effect on loaded departures.
 *
 * @param feedName separates the departures of several feeds in one cluster; may be empty
 * @param withdrawals for departures that are on sale and no longer in the feed
 * @param manualChanges for what an operator has changed
 * @param skipsConflicts whether the other departures are loaded if some are in conflict or ambiguous
 */
public record LoadOptions(String feedName, Policy withdrawals, Policy manualChanges, boolean skipsConflicts) {
    /** What an import does where the cluster and the feed disagree. */
    public enum Policy {
        /** Loads nothing. A manual change of something that the feed has not changed is no disagreement. */
        STOP,
        KEEP_CLUSTER,
        APPLY_FEED
    }

    public LoadOptions {
        if (!ImportRecord.FEED_NAME.matcher(feedName).matches()) {
            throw new IllegalArgumentException(
                    "feed name=%s must have at most 48 ASCII letters, digits, dots, hyphens and underscores"
                            .formatted(InputException.quote(feedName)));
        }
    }
}
