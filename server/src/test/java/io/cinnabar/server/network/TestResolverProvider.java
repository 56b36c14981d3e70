package io.cinnabar.server.network;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.stream.Stream;

/** Adds {@link #HOST} to the JVM's resolver. */
public final class TestResolverProvider extends InetAddressResolverProvider {
    /** Has two loopback addresses, and replicas listen only on the second. */
    public static final String HOST = "two-addresses.test";

    @Override
    public InetAddressResolver get(Configuration configuration) {
        return new InetAddressResolver() {
            @Override
            public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
                return host.equals(HOST)
                        ? Stream.of("127.0.0.0", "127.0.0.1").map(InetAddress::ofLiteral)
                        : configuration.builtinResolver().lookupByName(host, policy);
            }

            @Override
            public String lookupByAddress(byte[] address) throws UnknownHostException {
                return configuration.builtinResolver().lookupByAddress(address);
            }
        };
    }

    @Override
    public String name() {
        return "test";
    }
}
