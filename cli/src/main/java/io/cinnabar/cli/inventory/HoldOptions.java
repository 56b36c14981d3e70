package io.cinnabar.cli.inventory;

import io.cinnabar.cli.support.DurationConverter;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The duration of a hold. */
final class HoldOptions {
    @Option(
            names = "--for",
            paramLabel = "DURATION",
            defaultValue = "15m",
            converter = DurationConverter.class,
            description = "How long from now to hold the seats; at most 24h.")
    Duration duration;

    int getHoldMillis() {
        return Math.clamp(duration.toMillis(), 0, Integer.MAX_VALUE);
    }
}
