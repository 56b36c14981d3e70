package io.cinnabar.protocol.wire;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the addresses of replicas. */
public final class Addresses {
    /** Unlike {@link java.net.URI}, accepts the names of containers, such as {@code shop_cinnabar_1} and {@code db.1.4fz}. */
    private static final Pattern HOST_AND_PORT = Pattern.compile("(\\w[\\w.-]{0,253}|\\[[\\w:.%-]{2,64}]):(\\d{1,5})");

    private static final int MAX_PORT = 0xffff;

    private Addresses() {}

    /** Parses HOST:PORT without looking up the host. An IPv6 address is in brackets. */
    public static InetSocketAddress parseAddress(String address) {
        Matcher matcher = HOST_AND_PORT.matcher(address);
        if (!matcher.matches() || Integer.parseInt(matcher.group(2)) > MAX_PORT) {
            throw new IllegalArgumentException("expected HOST:PORT, but address='%s'".formatted(address));
        }
        return InetSocketAddress.createUnresolved(matcher.group(1), Integer.parseInt(matcher.group(2)));
    }
}
