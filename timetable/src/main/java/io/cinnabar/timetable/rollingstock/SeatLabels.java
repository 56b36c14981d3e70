package io.cinnabar.timetable.rollingstock;

import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.timetable.csv.CsvRow;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses a list of seat labels and ranges, such as {@code 1..40 42 1A..15D}. */
final class SeatLabels {
    static final String COLUMN = "seat_labels";

    private static final Pattern SEPARATOR = Pattern.compile("[\\h\\v,;]+");
    private static final String RANGE_MARK = "(?:\\.\\.|[-\u2013\u2026])";
    private static final Pattern SPACED_RANGE_MARK = Pattern.compile("\\h?(" + RANGE_MARK + ")\\h?");
    private static final Pattern RANGE =
            Pattern.compile("([0-9]{1,4})([A-Za-z]?)" + RANGE_MARK + "([0-9]{1,4})([A-Za-z]?)");
    private static final Pattern LABEL = Pattern.compile("[\\p{L}\\p{N}_]+");

    /** A date's serial number, a date such as 1月12日, a range in words, or a day with the name of a month. */
    private static final Pattern MANGLED_RANGE = Pattern.compile(
            "[0-9]{5}|[0-9][\\p{L}_]+[0-9]|[0-9]\\p{L}? \\p{L}+ [0-9]|^\\p{L}+ [0-9]+$|^[0-9]+ \\p{L}+$");

    private SeatLabels() {}

    /** Returns whether {@code labels} may be a count or a range that was typed or saved in another form. */
    static boolean mayBeMangled(List<String> labels, boolean isFirstRow) {
        return (isFirstRow && labels.size() == 1)
                || MANGLED_RANGE.matcher(String.join(" ", labels)).find();
    }

    static List<String> parse(CsvRow row) {
        return parse(row, COLUMN, row.getText(COLUMN));
    }

    /** Parses {@code text}, which is a part of {@code column}. */
    static List<String> parse(CsvRow row, String column, String text) {
        List<String> labels = new ArrayList<>();
        for (String item : SEPARATOR.split(SPACED_RANGE_MARK.matcher(text).replaceAll("$1"), -1)) {
            Matcher range = RANGE.matcher(item);
            if (range.matches()) {
                expandRange(range, labels, row, column);
            } else if (LABEL.matcher(item).matches()) {
                labels.add(item);
            } else if (!item.isEmpty()) {
                throw row.getLocation()
                        .createError(
                                column,
                                item,
                                "is neither a label of letters and digits nor a range such as 1..60 or 1A..15D;"
                                        + " a spreadsheet turns 1-12 into a date, but leaves 1..12 alone");
            }
            if (labels.size() > Limits.MAX_SEATS_PER_COACH) {
                throw row.createError(column, "has more than %d seats".formatted(Limits.MAX_SEATS_PER_COACH));
            }
        }
        return labels;
    }

    /** Numbers are rows and letters are positions in a row. Leading zeros of the first number set the width. */
    private static void expandRange(Matcher range, List<String> labels, CsvRow row, String column) {
        int firstNumber = Integer.parseInt(range.group(1));
        int lastNumber = Integer.parseInt(range.group(3));
        String firstLetter = range.group(2);
        String lastLetter = range.group(4);
        if (firstNumber > lastNumber
                || firstLetter.length() != lastLetter.length()
                || firstLetter.compareTo(lastLetter) > 0
                || (!firstLetter.isEmpty()
                        && Character.isUpperCase(firstLetter.charAt(0))
                                != Character.isUpperCase(lastLetter.charAt(0)))) {
            throw row.getLocation()
                    .createError(column, range.group(), "is not an ascending range with ends of one form");
        }
        for (int number = firstNumber; number <= lastNumber && labels.size() <= Limits.MAX_SEATS_PER_COACH; number++) {
            String digits = Integer.toString(number);
            String padded = "0".repeat(Math.max(0, range.group(1).length() - digits.length())) + digits;
            if (firstLetter.isEmpty()) {
                labels.add(padded);
            } else {
                for (char letter = firstLetter.charAt(0); letter <= lastLetter.charAt(0); letter++) {
                    labels.add(padded + letter);
                }
            }
        }
    }
}
