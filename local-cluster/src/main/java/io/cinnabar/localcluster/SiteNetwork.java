package io.cinnabar.localcluster;

import io.cinnabar.cluster.SiteLayout;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Three sites on one machine. {@link #HOME_SITE} is preferred and has the clients, {@code b} is near it, and {@code c} is
 * far from both.
 *
 * @param bytesPerSecond what one site can send to another
 */
public record SiteNetwork(int replicaCount, Duration nearRoundTrip, Duration farRoundTrip, long bytesPerSecond) {
    public static final String HOME_SITE = "a";
    public static final List<String> SITE_NAMES = List.of(HOME_SITE, "b", "c");

    public SiteNetwork {
        if (replicaCount < SITE_NAMES.size() || bytesPerSecond < 1) {
            throw new IllegalArgumentException(
                    "expected replicaCount=%d >= 3 and bytesPerSecond=%d > 0".formatted(replicaCount, bytesPerSecond));
        }
    }

    /** Returns round trips of 10 and 30 ms, and 1 Gbit/s. */
    public static SiteNetwork createStandard(int replicaCount) {
        return new SiteNetwork(replicaCount, Duration.ofMillis(10), Duration.ofMillis(30), 125_000_000);
    }

    public SiteLayout getLayout() {
        return new SiteLayout(
                IntStream.rangeClosed(1, replicaCount)
                        .mapToObj(this::getSiteName)
                        .toList(),
                SITE_NAMES);
    }

    /** Spreads the replicas evenly: five as 2, 2 and 1. */
    public String getSiteName(int replicaId) {
        return SITE_NAMES.get((replicaId - 1) * SITE_NAMES.size() / replicaCount);
    }

    public List<Integer> listReplicaIds(String siteName) {
        return IntStream.rangeClosed(1, replicaCount)
                .filter(replicaId -> getSiteName(replicaId).equals(siteName))
                .boxed()
                .toList();
    }

    Duration getRoundTrip(String firstSite, String secondSite) {
        String farSite = SITE_NAMES.getLast();
        return firstSite.equals(farSite) || secondSite.equals(farSite) ? farRoundTrip : nearRoundTrip;
    }
}
