package io.cinnabar.timetable.csv;

import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Pattern;

/** Undoes what spreadsheets and input methods do to the number of a train or coach, so that every file agrees on it. */
public final class TrainNumbers {
    /** The sign is required, because 1E05 is a British train number. */
    private static final Pattern EXPONENT_FORM = Pattern.compile("[0-9](?:[.,][0-9]{1,20})?[Ee]\\+[0-9]{1,2}");

    private static final Pattern PLAIN_NUMBER = Pattern.compile("[1-9][0-9]*");
    private static final Pattern ZERO_FRACTION = Pattern.compile("^([0-9]+)[.,]00?$");
    private static final Pattern THOUSANDS_GROUPS = Pattern.compile("[1-9][0-9]{0,2}(?:[,.' ][0-9]{3})+");
    private static final Pattern THREE_DIGIT_GROUPS = Pattern.compile("[1-9][0-9]{2}(?:[,.' ][0-9]{3})+");
    private static final Pattern SPREADSHEET_ERROR = Pattern.compile("#(?:N/A|[A-Z/0]+[!?]|#+)");
    private static final Pattern NON_ASCII_DIGIT = Pattern.compile("[\\p{Nd}&&[^0-9]]");
    private static final Pattern IGNORED_IN_KEY = Pattern.compile("^0+(?=.)|\\h");

    /** Format characters, variation selectors, the grapheme joiner and the Hangul fillers. */
    private static final Pattern INVISIBLE_CHARACTER = Pattern.compile(
            "[\\p{Cf}\\x{FE00}-\\x{FE0F}\\x{E0100}-\\x{E01EF}\\x{180B}-\\x{180F}\\x{034F}\\x{115F}\\x{1160}]");

    private static final Pattern LEADING_ZEROS = Pattern.compile("(?<![0-9])0+(?=[0-9])");
    private static final Pattern NON_LETTER = Pattern.compile("\\P{L}");

    private TrainNumbers() {}

    /** Returns the value of {@code column}, which may be empty, normalized except for {@link #joinGroups}. */
    public static String readSpelling(CsvRow row, String column) {
        String number = normalizeSpelling(row.getText(column));
        if (EXPONENT_FORM.matcher(number).matches()) {
            throw row.createError(column, "may be a number that a spreadsheet has rounded; format the column as text");
        }
        if (SPREADSHEET_ERROR.matcher(number).matches()) {
            throw row.createError(column, "is a spreadsheet's error value");
        }
        return number;
    }

    /** Returns a required label, such as a coach's, which is normalized only if it is a number. */
    public static String requireLabel(CsvRow row, String column) {
        String number = joinGroups(readSpelling(row, column));
        return number.matches("[0-9]+") ? number : row.requireText(column);
    }

    /** Returns a key that is equal for all spellings of a number: it also ignores case, spaces and leading zeros. */
    public static String toKey(String number) {
        if (isPlain(number)) {
            return number;
        }
        return IGNORED_IN_KEY.matcher(normalize(number)).replaceAll("").toLowerCase(Locale.ROOT);
    }

    /** Returns a coarser key than {@link #toKey}, without invisible characters or any number's leading zeros. It must not identify a departure. */
    public static String toSpellingKey(String name) {
        String visibleKey = toKey(INVISIBLE_CHARACTER.matcher(toKey(name)).replaceAll(""));
        return LEADING_ZEROS.matcher(visibleKey).replaceAll("");
    }

    /** Returns whether {@code number} has only digits. Two plain numbers are either equal or evidently different. */
    public static boolean isPlain(String number) {
        return PLAIN_NUMBER.matcher(number).matches();
    }

    /** Returns whether the letters of one key contain the other's, and both have digits or neither has. */
    public static boolean mayHaveOneCategory(String firstKey, String secondKey) {
        String firstLetters = NON_LETTER.matcher(firstKey).replaceAll("");
        String secondLetters = NON_LETTER.matcher(secondKey).replaceAll("");
        return (firstLetters.contains(secondLetters) || secondLetters.contains(firstLetters))
                && hasDigits(firstKey) == hasDigits(secondKey);
    }

    public static boolean hasDigits(String key) {
        return PLAIN_NUMBER.matcher(key).find();
    }

    /** Reads {@code 412,413} as one number. It may also be two, so {@link NumberDigits} needs the separator. */
    public static String joinGroups(String spelling) {
        return THREE_DIGIT_GROUPS.matcher(spelling).matches() ? spelling.replaceAll("[^0-9]", "") : spelling;
    }

    static String normalize(String text) {
        return joinGroups(normalizeSpelling(text));
    }

    static String normalizeSpelling(String text) {
        String number = NON_ASCII_DIGIT
                .matcher(Normalizer.normalize(text, Normalizer.Form.NFKC))
                .replaceAll(
                        digit -> Integer.toString(Character.digit(digit.group().codePointAt(0), 10)));
        if (EXPONENT_FORM.matcher(number).matches()) {
            BigDecimal value = new BigDecimal(number.replace(',', '.'));
            boolean hasEveryDigit =
                    value.scale() >= 0 && value.stripTrailingZeros().scale() <= 0;
            return hasEveryDigit ? value.toBigInteger().toString() : number;
        }
        if (THOUSANDS_GROUPS.matcher(number).matches()) {
            return THREE_DIGIT_GROUPS.matcher(number).matches() ? number : number.replaceAll("[^0-9]", "");
        }
        return ZERO_FRACTION.matcher(number).replaceFirst("$1");
    }
}
