package io.cinnabar.api.endpoint;

import io.cinnabar.api.http.Request;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The value of an {@code Idempotency-Key} header: a string of RFC 8941, or the same text without quotes and escapes.
 *
 * @param text the key
 * @param escapedText the header's value without its enclosing quotes
 */
record IdempotencyKey(String text, String escapedText) {
    private static final int MAX_LENGTH = 255;
    private static final Pattern ESCAPE = Pattern.compile("\\\\([\\\\\"])");
    private static final Pattern ANY_UUID = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    /** Version 4 or 7. A name-based UUID can be the same in two applications. */
    private static final Pattern RANDOM_UUID =
            Pattern.compile("\\p{XDigit}{8}-\\p{XDigit}{4}-[47]\\p{XDigit}{3}-\\p{XDigit}{4}-\\p{XDigit}{12}");

    /** {@code values} has each occurrence of the header, and is not empty. */
    static IdempotencyKey parseHeader(List<String> values) {
        String value = values.getFirst();
        boolean isQuoted = value.length() >= 2 && value.startsWith("\"") && value.endsWith("\"");
        String escapedText = isQuoted ? value.substring(1, value.length() - 1) : value;
        String text = isQuoted ? ESCAPE.matcher(escapedText).replaceAll("$1") : value;
        if (values.size() > 1
                || text.isEmpty()
                || text.length() > MAX_LENGTH
                || !text.chars().allMatch(c -> c >= ' ' && c <= '~')) {
            throw new IllegalArgumentException("expected one %s of 1..%d printable ASCII characters"
                    .formatted(Request.IDEMPOTENCY_KEY_HEADER, MAX_LENGTH));
        }
        return new IdempotencyKey(text, escapedText);
    }

    boolean isRandomUuid() {
        return RANDOM_UUID.matcher(text).matches();
    }

    /**
     * Returns what the request id is a hash of. A key that needs escapes gets a prefix that no key has, since its text can be
     * a former spelling of another key.
     */
    String getCanonicalSpelling() {
        if (text.contains("\\") || text.contains("\"")) {
            return "\n" + text;
        }
        return ANY_UUID.matcher(text).matches() ? text.toLowerCase(Locale.ROOT) : text;
    }

    /** Returns the other spellings under which a request may be stored: earlier releases kept escapes, and a UUID's case. */
    List<String> listFormerSpellings() {
        return text.equals(getCanonicalSpelling())
                ? List.of()
                : Stream.of(text, escapedText).distinct().toList();
    }
}
