package io.cinnabar.protocol.wire;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.MalformedMessageException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The member ids of readers, which no voter has. Reader N has the id 10,000 + N, and no id is used twice. */
public final class ReaderIds {
    public static final int MAX_NUMBER = 9_999;

    /** Bounds the readers that exist at one time, so that a client can connect to all. */
    public static final int MAX_READER_COUNT = 48;

    /** Stands for any reader in a field of one byte, which an appended field then completes. */
    public static final int SHORT_ID = 255;

    public static final int MAX_VOTER_ID = SHORT_ID - 1;

    private static final int BASE_ID = 10_000;
    private static final Pattern NAME = Pattern.compile("reader-([1-9]\\d{0,3})");

    private ReaderIds() {}

    public static boolean isReader(int memberId) {
        return memberId > BASE_ID && memberId <= BASE_ID + MAX_NUMBER;
    }

    public static int toMemberId(int number) {
        if (number < 1 || number > MAX_NUMBER) {
            throw new IllegalArgumentException("reader number=%d is outside 1..%d".formatted(number, MAX_NUMBER));
        }
        return BASE_ID + number;
    }

    public static int toNumber(int readerId) {
        return readerId - BASE_ID;
    }

    public static int toShortId(int memberId) {
        return isReader(memberId) ? SHORT_ID : memberId;
    }

    /** Returns reader-N or replica-N, as directories and certificates are named. */
    public static String formatName(int memberId) {
        return isReader(memberId) ? "reader-" + toNumber(memberId) : "replica-" + memberId;
    }

    /** Returns the member id of reader-N, or of a voter's decimal id. */
    public static int parseMemberId(String text) {
        return text.matches("\\d{1,4}") ? Integer.parseInt(text) : parseReaderId(text);
    }

    public static int parseReaderId(String text) {
        Matcher matcher = NAME.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("expected reader-N, but name='%s'".formatted(text));
        }
        return toMemberId(Integer.parseInt(matcher.group(1)));
    }

    /** Reads a member id that must be a reader's. */
    public static int readId(ByteReader reader) {
        int readerId = reader.readInt();
        if (!isReader(readerId)) {
            throw new MalformedMessageException("memberId=%d is not that of a reader".formatted(readerId));
        }
        return readerId;
    }
}
