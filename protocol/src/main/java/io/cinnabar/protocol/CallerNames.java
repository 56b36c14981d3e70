package io.cinnabar.protocol;

import java.nio.charset.StandardCharsets;

/**
 * The caller that the log records with a command: its token's name, or for a retailer {@code :LIMIT:NAME}, where the limit is
 * that of its held seats. So replicas whose token files differ still execute a command alike.
 */
public final class CallerNames {
    private static final char SEPARATOR = ':';

    private CallerNames() {}

    public static String formatRetailer(String name, int maxHeldSeats) {
        return ":" + maxHeldSeats + ":" + name;
    }

    public static boolean isRetailer(String caller) {
        return !caller.isEmpty() && caller.charAt(0) == SEPARATOR;
    }

    public static boolean isRetailer(byte[] caller) {
        return caller.length > 0 && caller[0] == SEPARATOR;
    }

    public static String getTokenName(String caller) {
        return isRetailer(caller) ? caller.substring(caller.indexOf(SEPARATOR, 1) + 1) : caller;
    }

    /** Returns the offset at which the token's name starts. */
    public static int getNameOffset(byte[] caller) {
        int offset = isRetailer(caller) ? 1 : 0;
        while (offset > 0 && caller[offset] != SEPARATOR) {
            offset++;
        }
        return offset == 0 ? 0 : offset + 1;
    }

    /** Returns a hash of the token's name. It is part of the state format, so it cannot change. */
    public static long hashTokenName(byte[] caller) {
        long hash = 0;
        for (int offset = getNameOffset(caller); offset < caller.length; offset++) {
            hash = Hashes.hashId(hash, caller[offset]);
        }
        return hash;
    }

    /** Requires a retailer. */
    public static int getMaxHeldSeats(byte[] caller) {
        return Integer.parseInt(new String(caller, 1, getNameOffset(caller) - 2, StandardCharsets.US_ASCII));
    }
}
