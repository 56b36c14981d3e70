package io.cinnabar.cli.bench;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The flags that {@code rejoin} and {@code takeover} share. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class RejoinOptions {
    @Option(names = "--leader", description = "Kill the leader, not a follower.")
    boolean killsLeader;

    @Option(names = "--repeat", description = "Cycles on the same cluster; with --disk, for each disk.")
    int repeatCount = 1;

    @Option(
            names = "--window",
            converter = Quantities.Time.class,
            defaultValue = "10s",
            description = "For how long the replica must meet the criteria.")
    Duration window;

    @Option(
            names = "--timeout",
            converter = Quantities.Time.class,
            defaultValue = "5m",
            description = "The longest rejoin to wait for.")
    Duration timeout;
}
