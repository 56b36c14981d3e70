package io.cinnabar.timetable.gtfs;

import io.cinnabar.timetable.csv.CsvRow;
import io.cinnabar.timetable.csv.InputException;
import io.cinnabar.timetable.csv.Location;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Tells a leftover row, which real feeds have, from a reference whose spelling has changed, as a spreadsheet turns 007
 * into 7 and 499 into 499.0. Ignoring the latter would sell a cancelled train.
 */
final class SimilarIds {
    private static final Pattern NUMBER_PADDING = Pattern.compile("^0+(?=\\d)|(?<=\\d)[.,]0+$");

    private static final Pattern ROUNDED_NUMBER = Pattern.compile("[0-9][.,][0-9]+[Ee]\\+[0-9]+");

    private final String fileName;
    private final Set<String> knownIds;
    private final Map<String, String> knownIdsByFoldedId = new HashMap<>();

    /** {@code knownIds} are those of {@code fileName}, and must be complete by the first check. */
    SimilarIds(String fileName, Set<String> knownIds) {
        this.fileName = fileName;
        this.knownIds = knownIds;
    }

    /** Throws if the unknown id in {@code column} differs from a known one only in case or in the padding of a number, or is rounded. */
    void requireNoSimilarId(CsvRow row, String column) {
        requireNoSimilarId(row.getLocation(), column, row.getText(column));
    }

    void requireNoSimilarId(Location location, String column, String id) {
        if (ROUNDED_NUMBER.matcher(id).matches()) {
            throw location.createError(
                    column, id, "is not in %s, and may be a number that a spreadsheet has rounded".formatted(fileName));
        }
        if (knownIdsByFoldedId.isEmpty()) {
            knownIds.forEach(knownId -> knownIdsByFoldedId.put(foldId(knownId), knownId));
        }
        String similarId = knownIdsByFoldedId.get(foldId(id));
        if (similarId != null) {
            throw location.createError(
                    column,
                    id,
                    "is not in %s, which spells it %s; a spreadsheet may have changed the padding or case of either"
                            .formatted(fileName, InputException.quote(similarId)));
        }
    }

    private static String foldId(String id) {
        return NUMBER_PADDING.matcher(id).replaceAll("").toLowerCase(Locale.ROOT);
    }
}
