package io.cinnabar.timetable.load;

import io.cinnabar.timetable.csv.InputException;
import java.util.Set;

/**
 * The operator's decisions about an import's effect on loaded departures.
 *
 * @param feedName separates the departures of several feeds in one cluster; may be empty
 * @param withdrawals for departures that are on sale and no longer in the feed
 * @param manualChanges for what an operator has changed
 * @param skipsConflicts whether the other departures are loaded if some are in conflict or ambiguous
 * @param acceptedPlans the hashes of printed plans whose questions get their proposed answers
 */
public record LoadOptions(
        String feedName, Policy withdrawals, Policy manualChanges, boolean skipsConflicts, Set<String> acceptedPlans) {
    /** What an import does where the cluster and the feed disagree. */
    public enum Policy {
        /** Loads nothing. A manual change of something that the feed has not changed is no disagreement. */
        STOP,
        KEEP_CLUSTER,
        APPLY_FEED
    }

    public LoadOptions {
        if (!feedName.matches("[A-Za-z0-9._-]{0,48}")) {
            throw new IllegalArgumentException(
                    "feed name=%s must have at most 48 ASCII letters, digits, dots, hyphens and underscores"
                            .formatted(InputException.quote(feedName)));
        }
    }

    public LoadOptions(String feedName, Policy withdrawals, Policy manualChanges, boolean skipsConflicts) {
        this(feedName, withdrawals, manualChanges, skipsConflicts, Set.of());
    }
}
