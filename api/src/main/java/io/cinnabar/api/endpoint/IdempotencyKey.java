package io.cinnabar.api.endpoint;

import io.cinnabar.api.http.Request;
import io.cinnabar.protocol.TimedIds;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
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
    private static final int UUID_LENGTH = 36;
    private static final Pattern ESCAPE = Pattern.compile("\\\\([\\\\\"])");
    private static final Pattern ANY_UUID = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    /** Version 4 or 7. A name-based UUID can be the same in two applications. */
    private static final Pattern RANDOM_UUID =
            Pattern.compile("\\p{XDigit}{8}-\\p{XDigit}{4}-[47]\\p{XDigit}{3}-\\p{XDigit}{4}-\\p{XDigit}{12}");

    private static final String TIMED_PREFIX = "cinnabar-until-";
    private static final Pattern TIMED_KEY = Pattern.compile(TIMED_PREFIX + "([0-9]{1,10})-.+");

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

    /** Returns the request id of this key, given a hash of one of its spellings and its scope. */
    UUID createRequestId(long hashHigh, long hashLow) {
        if (text.startsWith(TIMED_PREFIX)) {
            Matcher matcher = TIMED_KEY.matcher(text);
            if (!matcher.matches()) {
                throw new IllegalArgumentException("expected an %s of the form %sSECONDS-TEXT, in seconds since 1970"
                        .formatted(Request.IDEMPOTENCY_KEY_HEADER, TIMED_PREFIX));
            }
            return new UUID(TimedIds.createHigh(Long.parseLong(matcher.group(1))), hashLow);
        }
        long uuidHigh = isUuid() ? UUID.fromString(text).getMostSignificantBits() : 0;
        return new UUID(TimedIds.isTimed(uuidHigh) ? uuidHigh : TimedIds.toOpaqueHigh(hashHigh), hashLow);
    }

    private boolean isUuid() {
        return text.length() == UUID_LENGTH && ANY_UUID.matcher(text).matches();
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
        return isUuid() ? text.toLowerCase(Locale.ROOT) : text;
    }

    /** Returns the other spellings under which a request may be stored: earlier releases kept escapes, and a UUID's case. */
    List<String> listFormerSpellings() {
        return text.equals(getCanonicalSpelling())
                ? List.of()
                : Stream.of(text, escapedText).distinct().toList();
    }
}
