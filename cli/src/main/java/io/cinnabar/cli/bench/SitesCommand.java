package io.cinnabar.cli.bench;

import io.cinnabar.benchmark.scenario.Scenario;
import io.cinnabar.benchmark.scenario.SiteLoss;
import io.cinnabar.localcluster.SiteNetwork;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "sites",
        description = "Spreads the replicas over three sites, loses the preferred one, and restarts it.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class SitesCommand extends ScenarioCommand {
    @Option(
            names = "--duration",
            converter = Quantities.Time.class,
            defaultValue = "20s",
            description = "The measured time before the loss.")
    Duration duration;

    @Option(
            names = "--outage",
            converter = Quantities.Time.class,
            defaultValue = "120s",
            description = "How long site a is down.")
    Duration outage;

    @Option(
            names = "--near-round-trip",
            converter = Quantities.Time.class,
            defaultValue = "10ms",
            description = "Between sites a and b.")
    Duration nearRoundTrip;

    @Option(
            names = "--far-round-trip",
            converter = Quantities.Time.class,
            defaultValue = "30ms",
            description = "Between site c and the others.")
    Duration farRoundTrip;

    @Option(
            names = "--link-rate",
            paramLabel = "SIZE",
            converter = Quantities.ByteSize.class,
            defaultValue = "125MB",
            description = "What one site can send to another in a second.")
    long bytesPerSecond;

    @Override
    Scenario createScenario() {
        return new SiteLoss(
                new SiteNetwork(replicaCount, nearRoundTrip, farRoundTrip, bytesPerSecond), duration, outage);
    }
}
