package io.cinnabar.cli.cluster;

import io.cinnabar.cli.support.TimeConverter;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/** {@code cinnabar confirm-time}. */
@Command(
        name = "confirm-time",
        description = "Lets log time follow the wall clocks after a long outage or suspension. It cannot be undone:"
                + " holds expire and departures retire.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class ConfirmTimeCommand extends AdminCommand {
    @Parameters(
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "The present time within 15 minutes, from a clock that the replicas do not use.")
    Instant time;

    private record LogTime(Instant logTime) {}

    @Override
    protected int run() throws IOException, InterruptedException {
        printValue(
                new LogTime(createAdministrator(Duration.ofSeconds(20)).confirmTime(time)),
                (value, out) -> out.printf("Log time is %s%n", value.logTime()));
        return ExitCode.OK;
    }
}
