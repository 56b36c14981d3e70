package io.cinnabar.timetable.csv;

import java.math.BigDecimal;
import java.text.Normalizer;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** One row of a {@link CsvFile}. Values are stripped of surrounding spaces; an absent column reads as empty. */
public final class CsvRow {
    /** A spreadsheet may write a whole number with a zero fraction. Three zeros could be a thousands group. */
    private static final Pattern INTEGER = Pattern.compile("\\+?([0-9]{1,10})(?:[.,]00?)?");

    private static final Pattern EXPONENT_FORM = Pattern.compile("[0-9](?:\\.[0-9]{1,15})?[Ee]\\+0?[0-9]");

    private static final Pattern DATE =
            Pattern.compile("([0-9]{4})(?:([0-9]{2})([0-9]{2})(?:\\.0)?|[-/.]([0-9]{1,2})[-/.]([0-9]{1,2}))");

    private static final Pattern REMARK_COLUMN = Pattern.compile("#.*|(?:note|comment|remark|description)s?");

    private final Location location;
    private final Columns columns;
    private final CSVRecord record;

    CsvRow(Location location, Columns columns, CSVRecord record) {
        this.location = location;
        this.columns = columns;
        this.record = record;
    }

    public Location getLocation() {
        return location;
    }

    /** Returns the value in composed form, so that a name typed on macOS equals the same name typed elsewhere. */
    public String getText(String column) {
        int index = columns.findIndex(column);
        if (index < 0 || index >= record.size()) {
            return "";
        }
        String value = stripSpaces(record.get(index));
        if (value.indexOf('\uFFFD') >= 0) {
            throw location.createError(
                    column,
                    value,
                    "has bytes that are invalid in the file's encoding; save the file as UTF-8, or name its encoding,"
                            + " such as windows-1252, with --encoding or --feed-encoding");
        }
        return Normalizer.normalize(value, Normalizer.Form.NFC);
    }

    public boolean hasColumn(String column) {
        return columns.findIndex(column) >= 0;
    }

    /** Throws for a value in any other column than these and remarks, because it may qualify the row. */
    public void requireKnownColumns(List<String> knownColumns) {
        BitSet knownIndexes = new BitSet();
        knownColumns.stream().filter(this::hasColumn).forEach(column -> knownIndexes.set(columns.findIndex(column)));
        for (int index = 0; index < Math.min(columns.getNames().size(), record.size()); index++) {
            String name = columns.getNames().get(index);
            if (!knownIndexes.get(index)
                    && !stripSpaces(record.get(index)).isEmpty()
                    && !REMARK_COLUMN.matcher(Columns.toKey(name)).matches()) {
                throw location.createError(
                        "column",
                        name,
                        "is not one of %s; rename it, or start its name with # to ignore it".formatted(knownColumns));
            }
        }
    }

    public String requireText(String column) {
        String value = getText(column);
        if (value.isEmpty()) {
            throw createError(column, "is empty, but is required");
        }
        return value;
    }

    public int requireInteger(String column, int min, int max) {
        Matcher matcher = INTEGER.matcher(normalizeNumber(requireText(column)));
        long value = matcher.matches() ? Long.parseLong(matcher.group(1)) : Long.MIN_VALUE;
        if (value < min || value > max) {
            throw createError(column, "is not an integer in %d..%d".formatted(min, max));
        }
        return (int) value;
    }

    /** Returns 0 for an empty value, as GTFS does for its enumerations. */
    public int getEnumeration(String column, int max) {
        return getText(column).isEmpty() ? 0 : requireInteger(column, 0, max);
    }

    /** Returns null for an empty value. */
    public @Nullable LocalDate getDate(String column) {
        return getText(column).isEmpty() ? null : requireDate(column);
    }

    /** Accepts only dates that start with the year, because the order of day and month is otherwise ambiguous. */
    public LocalDate requireDate(String column) {
        Matcher matcher = DATE.matcher(normalizeNumber(requireText(column)));
        if (!matcher.matches()) {
            throw createError(column, "is not a date of the form YYYYMMDD or YYYY-MM-DD");
        }
        int monthGroup = matcher.group(2) != null ? 2 : 4;
        try {
            return LocalDate.of(
                    Integer.parseInt(matcher.group(1)),
                    Integer.parseInt(matcher.group(monthGroup)),
                    Integer.parseInt(matcher.group(monthGroup + 1)));
        } catch (DateTimeException e) {
            throw createError(column, "is not a date: " + e.getMessage());
        }
    }

    public InputException createError(String column, String problem) {
        return location.createError(column, getText(column), problem);
    }

    /** Converts full-width digits and the exponent form. */
    private static String normalizeNumber(String value) {
        String text = Normalizer.normalize(value, Normalizer.Form.NFKC);
        return text.indexOf('+') > 0 && EXPONENT_FORM.matcher(text).matches()
                ? new BigDecimal(text).stripTrailingZeros().toPlainString()
                : text;
    }

    /** Unlike {@link String#strip}, also removes no-break and zero-width spaces, which text pasted into a cell has. */
    public static String stripSpaces(String value) {
        int start = 0;
        int end = value.length();
        while (start < end && isSpace(value.charAt(start))) {
            start++;
        }
        while (end > start && isSpace(value.charAt(end - 1))) {
            end--;
        }
        return value.substring(start, end);
    }

    private static boolean isSpace(char character) {
        return character <= ' '
                || (character >= '\u00A0'
                        && (Character.isSpaceChar(character) || character == '\u200B' || character == '\uFEFF'));
    }
}
