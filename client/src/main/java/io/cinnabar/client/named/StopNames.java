package io.cinnabar.client.named;

import java.text.Normalizer;
import java.util.Locale;

/** The form in which stop names are compared. */
final class StopNames {
    private StopNames() {}

    /**
     * Removes case and accents, and makes no-break spaces plain. Other combining marks stay: they are the vowels of Indic
     * scripts and the voicing of kana.
     */
    static String foldText(String text) {
        if (text.chars().allMatch(c -> c < 0x80)) {
            return text.toLowerCase(Locale.ROOT);
        }
        StringBuilder folded = new StringBuilder(text.length());
        // String.toLowerCase takes quadratic time for some letters.
        Normalizer.normalize(text, Normalizer.Form.NFKD)
                .codePoints()
                .filter(c -> Character.UnicodeBlock.of(c) != Character.UnicodeBlock.COMBINING_DIACRITICAL_MARKS)
                .forEach(c -> folded.append(foldLetter(Character.toLowerCase(Character.toUpperCase(c)))));
        return folded.toString();
    }

    /** Unicode does not decompose these letters. */
    private static String foldLetter(int lowerCase) {
        return switch (lowerCase) {
            case 'ß' -> "ss";
            case 'đ' -> "d";
            case 'ħ' -> "h";
            case 'ł' -> "l";
            case 'ø' -> "o";
            default -> Character.toString(lowerCase);
        };
    }
}
