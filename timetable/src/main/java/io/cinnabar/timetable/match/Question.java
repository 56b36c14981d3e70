package io.cinnabar.timetable.match;

import java.time.LocalDate;
import java.util.HexFormat;
import java.util.List;

/**
 * What an import cannot decide.
 *
 * @param questionId binds an answer to the facts that raised the question
 * @param proposal what the first answer declares
 * @param answers alternative rows of {@code --train-names}
 */
public record Question(
        String questionId, String train, LocalDate date, String text, String proposal, List<String> answers) {
    /** The letter keeps a spreadsheet from reading it as a number. */
    static String formatId(long hash) {
        return "q" + HexFormat.of().toHexDigits(hash);
    }

    /** Returns the value of {@code --accept-plan} that gives each of {@code questions} its proposed answer. */
    public static String computePlanHash(List<Question> questions) {
        return HexFormat.of()
                .toHexDigits(questions.stream()
                        .mapToLong(question ->
                                TrainHashes.hashText(question.answers().getFirst()))
                        .sum());
    }

    public List<String> listMessages() {
        return List.of(text, "answer in --train-names with `%s`".formatted(String.join("` or `", answers)));
    }
}
