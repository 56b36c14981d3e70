package io.cinnabar.timetable.csv;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Every number that the digits of a train's name can denote. Two names are compared by these alone, so no prefix, suffix
 * or separator makes them different.
 */
public final class NumberDigits {
    /** A name with more runs of digits is unparsable. This bounds the count of their concatenations. */
    private static final int MAX_RUN_COUNT = 12;

    /** A shorter number may be that of a line. */
    private static final int MIN_TRAIN_DIGIT_COUNT = 3;

    private static final Pattern RUN = Pattern.compile("[0-9]+");
    private static final Pattern LINE = Pattern.compile("\\p{L}\\h?([0-9]{1,2})(?![0-9])");
    private static final Pattern LINE_WITHOUT_SEPARATOR = Pattern.compile("\\p{L}[0-9]([0-9]([0-9]{4,})|[0-9]{4})");
    private static final Pattern ABBREVIATED_PAIR = Pattern.compile("(?<![0-9])([0-9]+)/([0-9]+)");

    /** Empty if the number is missing or unparsable. */
    private final Set<String> candidates = new HashSet<>();

    private final List<String> lineNumbers;
    private final String allDigits;
    private final boolean hasTrainNumber;
    private final boolean isPlain;

    public NumberDigits(String name) {
        String text = TrainNumbers.normalizeSpelling(name);
        isPlain = TrainNumbers.isPlain(text);
        List<String> runs = RUN.matcher(text).results().map(MatchResult::group).toList();
        allDigits = stripZeros(String.join("", runs));
        hasTrainNumber = runs.stream().anyMatch(run -> stripZeros(run).length() >= MIN_TRAIN_DIGIT_COUNT);
        lineNumbers = LINE.matcher(text)
                .results()
                .map(line -> stripZeros(line.group(1)))
                .toList();
        if (runs.size() <= MAX_RUN_COUNT) {
            addCandidates(text, runs);
        }
    }

    /**
     * Returns whether both have digits and share no number, except a line that accompanies a train number in both. So
     * {@code RE1 4012} differs from {@code RE1 4014}, but not from {@code RE11 4012}, {@code RE1} or a name without digits.
     */
    public boolean isEvidentlyDifferent(NumberDigits other) {
        return !candidates.isEmpty()
                && !other.candidates.isEmpty()
                && candidates.stream()
                        .filter(other.candidates::contains)
                        .allMatch(number -> isAccompaniedLine(number) && other.isAccompaniedLine(number));
    }

    /** Returns whether they share a train number or all digits of one, and not only a part, as 1A05 and 1A23 do. */
    public boolean sharesWholeNumber(NumberDigits other) {
        return candidates.stream()
                .filter(other.candidates::contains)
                .anyMatch(number -> number.length() >= MIN_TRAIN_DIGIT_COUNT
                        || number.equals(allDigits)
                        || number.equals(other.allDigits));
    }

    /** See {@link TrainNumbers#isPlain}. */
    public boolean isPlain() {
        return isPlain;
    }

    /** Returns the numbers that may be the train's own, which excludes a line that accompanies one. */
    public List<String> listTrainNumbers() {
        return candidates.stream()
                .filter(number -> !isAccompaniedLine(number))
                .sorted()
                .toList();
    }

    private boolean isAccompaniedLine(String number) {
        return hasTrainNumber && lineNumbers.contains(number);
    }

    private void addCandidates(String text, List<String> runs) {
        // A separator may be inside a number, as in 4-12, or between two, as in RE1 4012.
        for (int fromIndex = 0; fromIndex < runs.size(); fromIndex++) {
            for (int toIndex = fromIndex + 1; toIndex <= runs.size(); toIndex++) {
                addCandidate(String.join("", runs.subList(fromIndex, toIndex)));
            }
        }
        // RE14012 may be 4012.
        LINE_WITHOUT_SEPARATOR.matcher(text).results().forEach(match -> {
            addCandidate(match.group(1));
            if (match.group(2) != null) {
                addCandidate(match.group(2));
            }
        });
        // 412/3 is 412 and 413.
        ABBREVIATED_PAIR.matcher(text).results().forEach(pair -> {
            int prefixLength =
                    Math.max(0, pair.group(1).length() - pair.group(2).length());
            addCandidate(pair.group(1).substring(0, prefixLength) + pair.group(2));
        });
    }

    private void addCandidate(String digits) {
        String number = stripZeros(digits);
        if (!number.isEmpty()) {
            candidates.add(number);
        }
    }

    private static String stripZeros(String digits) {
        int index = 0;
        while (index < digits.length() && digits.charAt(index) == '0') {
            index++;
        }
        return digits.substring(index);
    }
}
