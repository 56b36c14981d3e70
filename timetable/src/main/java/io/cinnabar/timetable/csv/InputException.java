package io.cinnabar.timetable.csv;

/** An input file that cannot be used. The message names the file and, where they exist, the line and the value. */
public final class InputException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int MAX_QUOTED_LENGTH = 80;

    public InputException(String message) {
        super(message);
    }

    /** Returns {@code value} in quotes, shortened and without control characters, for use in a message. */
    public static String quote(String value) {
        String shortened = value.length() > MAX_QUOTED_LENGTH ? value.substring(0, MAX_QUOTED_LENGTH) + "..." : value;
        return "'" + shortened.replaceAll("\\p{Cc}", "?") + "'";
    }
}
