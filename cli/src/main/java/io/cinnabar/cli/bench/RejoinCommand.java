package io.cinnabar.cli.bench;

import io.cinnabar.benchmark.scenario.Rejoin;
import io.cinnabar.benchmark.scenario.RejoinSettings;
import io.cinnabar.benchmark.scenario.RejoinSettings.Disk;
import io.cinnabar.benchmark.scenario.RejoinSettings.Quorum;
import io.cinnabar.benchmark.scenario.RejoinSettings.SecondCrash;
import io.cinnabar.benchmark.scenario.RemoteRejoin;
import io.cinnabar.benchmark.scenario.Scenario;
import io.cinnabar.recovery.RouteChoice;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code cinnabar bench rejoin}. */
@Command(name = "rejoin", description = "Kills a replica under load, and times its rejoin.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class RejoinCommand extends ScenarioCommand {
    @Option(
            names = "--disk",
            split = ",",
            defaultValue = "intact",
            description = "What the replica restarts with: intact, old or empty. A list runs one cycle for each.")
    List<Disk> disks;

    @Option(names = "--route", description = "auto, replay or transfer.")
    RouteChoice route = RouteChoice.AUTO;

    @Option(names = "--backlog", converter = Quantities.Count.class, description = "Commands that the replica misses.")
    long backlogCommandCount = 24_000_000;

    @Option(
            names = "--outage",
            converter = Quantities.Time.class,
            defaultValue = "0",
            description = "Restart the replica this long after the kill, instead of after --backlog; such as 3s.")
    Duration outage;

    @Option(
            names = "--backlog-rate",
            converter = Quantities.Count.class,
            description = "Build the backlog at this rate, for quick iteration; 0 for the normal rate.")
    long backlogRate;

    @Option(
            names = "--second-crash",
            arity = "0..1",
            fallbackValue = "source",
            description = "Midway, kill the busiest source (if no value is given) or the replica itself (self).")
    SecondCrash secondCrash = SecondCrash.NONE;

    @Option(
            names = "--quorum",
            arity = "0..1",
            fallbackValue = "followers",
            description = "When the replica votes, kill a minority of followers (if no value is given) or one with "
                    + "the leader (leader), and check that sales continue. With --cluster, see kill-at-voting.")
    Quorum quorum = Quorum.NONE;

    @Option(names = "--pair", description = "Kill and restart a second follower with the measured replica.")
    boolean killsPair;

    @Option(names = "--replica", description = "With --cluster: the replica that you will kill and restart.")
    int replicaId = 1;

    @Option(
            names = "--duration",
            converter = Quantities.Time.class,
            defaultValue = "200s",
            description = "With --cluster: the load after the warm-up, which must cover the outage and the rejoin.")
    Duration duration;

    @Mixin
    RejoinOptions rejoin;

    @Override
    Scenario createScenario() {
        if (clientPropertiesFile != null) {
            return new RemoteRejoin(replicaId, rejoin.repeatCount, quorum != Quorum.NONE, duration, rejoin.window);
        }
        return new Rejoin(new RejoinSettings(
                disks,
                rejoin.repeatCount,
                rejoin.killsLeader,
                killsPair,
                route,
                outage.isZero() ? backlogCommandCount : 0,
                backlogRate,
                outage,
                secondCrash,
                quorum,
                rejoin.window,
                rejoin.timeout));
    }
}
