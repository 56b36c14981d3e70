package io.cinnabar.server.config;

import io.cinnabar.cluster.ClusterConfiguration;
import io.cinnabar.cluster.ReplicaAddress;
import io.netty.util.NetUtil;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;

/** Decides where a replica listens, which may differ from the address at which others reach it. */
public final class ListenAddresses {
    private static final String ALL_INTERFACES = "0.0.0.0";

    private ListenAddresses() {}

    /**
     * Returns the configured listen address, or else the replica's own address.
     *
     * @param isLoopback tells whether a host resolves only to loopback addresses
     */
    public static ReplicaAddress chooseAddress(
            ServerConfiguration configuration, boolean isTlsEnabled, Predicate<String> isLoopback) {
        return chooseAddress(
                configuration, configuration.cluster().getAddress(configuration.replicaId()), isTlsEnabled, isLoopback);
    }

    /** Does the same for a replica that others reach at {@code own}, such as a reader. */
    public static ReplicaAddress chooseAddress(
            ServerConfiguration configuration, ReplicaAddress own, boolean isTlsEnabled, Predicate<String> isLoopback) {
        ReplicaAddress configured = configuration.listenAddress();
        if (configured != null) {
            if (!isTlsEnabled && !isLoopback.test(configured.host())) {
                throw new IllegalArgumentException(
                        "listen-address=%s is not on loopback and so needs TLS; see `cinnabar certificate enable-tls`"
                                .formatted(configured));
            }
            return configured;
        }
        ClusterConfiguration cluster = configuration.cluster();

        // Debian maps a machine's own name to 127.0.1.1, where no other machine could reach the replica.
        if (isTlsEnabled
                && isMachineName(own.host())
                && isLoopback.test(own.host())
                && !cluster.addresses().stream().map(ReplicaAddress::host).allMatch(isLoopback)) {
            LoggerFactory.getLogger(ListenAddresses.class)
                    .warn(
                            "host={} resolves to a loopback address here, so the replica listens on all interfaces;"
                                    + " listen-address selects one",
                            own.host());
            return new ReplicaAddress(ALL_INTERFACES, own.port());
        }
        return own;
    }

    private static boolean isMachineName(String host) {
        return !host.equals("localhost") && !NetUtil.isValidIpV4Address(host) && !NetUtil.isValidIpV6Address(host);
    }
}
