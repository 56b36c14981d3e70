package io.cinnabar.timetable.csv;

import java.text.Normalizer;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** The columns of a header. Names are compared without case, spaces, hyphens and underscores. */
final class Columns {
    private static final Pattern WORD_SEPARATORS = Pattern.compile("[\\h_-]+");

    private final List<String> names;
    private final List<String> keys;
    /** Rows ask for the same few columns, whose keys are thus computed once. */
    private final Map<String, Integer> indexesByName = new HashMap<>();

    Columns(List<String> names) {
        this.names = names.stream().map(CsvRow::stripSpaces).toList();
        this.keys = names.stream().map(Columns::toKey).toList();
    }

    static String toKey(String name) {
        return WORD_SEPARATORS
                .matcher(Normalizer.normalize(CsvRow.stripSpaces(name), Normalizer.Form.NFKC))
                .replaceAll("")
                .toLowerCase(Locale.ROOT);
    }

    List<String> getNames() {
        return names;
    }

    /** Returns -1 for an absent column. */
    int findIndex(String name) {
        return indexesByName.computeIfAbsent(name, _ -> keys.indexOf(toKey(name)));
    }

    void requireDistinct(Location location) {
        Map<String, String> namesByKey = new HashMap<>();
        for (int index = 0; index < keys.size(); index++) {
            if (!keys.get(index).isEmpty() && namesByKey.put(keys.get(index), names.get(index)) != null) {
                throw location.createError("column", names.get(index), "appears twice");
            }
        }
    }

    boolean isRepeatedBy(List<String> values) {
        return values.size() == names.size()
                && values.getLast().length() == names.getLast().length()
                && values.stream().map(Columns::toKey).toList().equals(keys);
    }
}
