package io.cinnabar.cli.bench;

import io.cinnabar.benchmark.report.ShardResult;
import io.cinnabar.benchmark.scenario.Burst;
import io.cinnabar.benchmark.scenario.CheckpointUnderLoad;
import io.cinnabar.benchmark.scenario.Disruption;
import io.cinnabar.benchmark.scenario.Failover;
import io.cinnabar.benchmark.scenario.ReaderRestart;
import io.cinnabar.benchmark.scenario.Restart;
import io.cinnabar.benchmark.scenario.Scenario;
import io.cinnabar.benchmark.scenario.SearchLoad;
import io.cinnabar.benchmark.scenario.SteadyLoad;
import io.cinnabar.benchmark.scenario.UnevenLinks;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code cinnabar bench}, and the scenarios that have few flags of their own. */
@Command(
        name = "bench",
        description = "Runs a benchmark scenario, by default on a local cluster of its own.",
        synopsisSubcommandLabel = "SCENARIO",
        subcommands = {
            RejoinCommand.class,
            TakeoverCommand.class,
            SearchCommand.Throughput.class,
            BenchCommand.Latency.class,
            BenchCommand.LeaderLoss.class,
            BenchCommand.FullRestart.class,
            BenchCommand.ReadersRestart.class,
            BenchCommand.Checkpoint.class,
            BenchCommand.Links.class,
            SitesCommand.class,
            BenchCommand.Bursts.class,
            SearchCommand.HotTrain.class,
            SearchCommand.Reads.class,
            BenchCommand.Searches.class,
            BenchCommand.Moves.class,
            ExecutionCommand.class,
            OperationsCommand.class,
            SearchCommand.Overloaded.class,
            BenchCommand.Soak.class,
            RetentionCommand.class,
            KillAtVotingCommand.class,
            BenchCommand.Merge.class
        })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class BenchCommand {
    @Command(name = "latency", description = "Measures latency at a constant rate.")
    static final class Latency extends ScenarioCommand {
        @Option(
                names = "--duration",
                converter = Quantities.Time.class,
                defaultValue = "60s",
                description = "The measured time.")
        Duration duration;

        @Override
        Scenario createScenario() {
            return new SteadyLoad(spec.name(), duration, Duration.ofSeconds(10));
        }
    }

    @Command(name = "soak", description = "Reports latency, memory and disk use for each minute of a long run.")
    static final class Soak extends ScenarioCommand {
        @Option(
                names = "--duration",
                converter = Quantities.Time.class,
                defaultValue = "30m",
                description = "The measured time.")
        Duration duration;

        @Override
        Scenario createScenario() {
            return new SteadyLoad(spec.name(), duration, Duration.ofMinutes(1));
        }
    }

    @Command(name = "failover", description = "Loses the leader under load, and reports the longest gap.")
    static final class LeaderLoss extends ScenarioCommand {
        @Option(names = "--fault", description = "kill (SIGKILL), silent (SIGSTOP) or planned (SIGTERM).")
        Failover.Fault fault = Failover.Fault.KILL;

        @Option(names = "--repeat", description = "How many leaders to lose.")
        int repeatCount = 3;

        @Override
        Scenario createScenario() {
            return new Failover(fault, repeatCount);
        }
    }

    @Command(name = "restart", description = "Kills and restarts all replicas under load, and reports the longest gap.")
    static final class FullRestart extends ScenarioCommand {
        @Option(
                names = "--duration",
                converter = Quantities.Time.class,
                defaultValue = "60s",
                description = "The measured time. With --cluster, restart all replicas within it.")
        Duration duration;

        @Override
        Scenario createScenario() {
            return new Restart(duration);
        }
    }

    @Command(
            name = "reader-restart",
            description = "Kills a quarter of the --readers under load, and starts them at once.")
    static final class ReadersRestart extends ScenarioCommand {
        @Option(
                names = "--outage",
                converter = Quantities.Time.class,
                defaultValue = "30s",
                description = "How long they are down.")
        Duration outage;

        @Option(names = "--empty-disks", description = "Erase their data.")
        boolean hasEmptyDisks;

        ReadersRestart() {
            readerCount = 4;
            readShare = 0.5;
        }

        @Override
        Scenario createScenario() {
            return new ReaderRestart(outage, hasEmptyDisks);
        }
    }

    @Command(name = "checkpoint", description = "Measures gaps and memory while the replicas store checkpoints.")
    static final class Checkpoint extends ScenarioCommand {
        @Option(names = "--repeat", description = "How many checkpoints to store.")
        int repeatCount = 3;

        @Override
        Scenario createScenario() {
            return new CheckpointUnderLoad(repeatCount);
        }
    }

    @Command(name = "uneven-links", description = "Limits one path from the leader, and then every path, under load.")
    static final class Links extends ScenarioCommand {
        @Option(
                names = "--duration",
                converter = Quantities.Time.class,
                defaultValue = "20s",
                description = "The time of each phase: no limit, one path, every path.")
        Duration duration;

        @Option(names = "--path-share", description = "A limited path's bandwidth, as a share of the log's byte rate.")
        double pathShare = 0.5;

        @Option(
                names = "--entry",
                description = "Where commands are sent: any (the clients choose), leader, follower or spread.")
        UnevenLinks.Entry entry = UnevenLinks.Entry.ANY;

        Links() {
            workload.detailsBytes = WorkloadOptions.TICKET_DETAILS_BYTES;
        }

        @Override
        Scenario createScenario() {
            return new UnevenLinks(duration, pathShare, entry);
        }
    }

    @Command(name = "burst", description = "Doubles the commands and reads at random times, while one replica is down.")
    static final class Bursts extends ScenarioCommand {
        @Option(names = "--repeat", description = "How many bursts to offer.")
        int repeatCount = 3;

        @Option(
                names = "--duration",
                converter = Quantities.Time.class,
                defaultValue = "5s",
                description = "The time of each burst.")
        Duration duration;

        Bursts() {
            workload.detailsBytes = WorkloadOptions.TICKET_DETAILS_BYTES;
            readShare = 0.5;
        }

        @Override
        Scenario createScenario() {
            return new Burst(repeatCount, duration);
        }
    }

    @Command(name = "search", description = "Sends searches for direct trains to one replica over HTTP, under load.")
    static final class Searches extends ScenarioCommand {
        @Option(names = "--search-rate", converter = Quantities.Count.class, description = "Searches a second.")
        long searchRate = 20_000;

        @Option(
                names = "--interval",
                converter = Quantities.Time.class,
                defaultValue = "6h",
                description = "The boarding times that a search covers.")
        Duration interval;

        @Option(
                names = "--duration",
                converter = Quantities.Time.class,
                defaultValue = "20s",
                description = "The measured time.")
        Duration duration;

        @Override
        Scenario createScenario() {
            return new SearchLoad(searchRate, interval, duration);
        }
    }

    @Command(name = "disruption", description = "Moves the passengers of cancelled trains to others, under load.")
    static final class Moves extends ScenarioCommand {
        @Option(names = "--cancelled-trains", description = "How many trains, of 1000 bookings each, move at once.")
        int cancelledTrainCount = 500;

        @Option(
                names = "--duration",
                converter = Quantities.Time.class,
                defaultValue = "1s",
                description = "The measured time, if the moves end sooner.")
        Duration minDuration;

        @Override
        Scenario createScenario() {
            return new Disruption(cancelledTrainCount, minDuration);
        }
    }

    @Command(name = "merge", description = "Merges the --result files of all shards into one report.")
    static final class Merge implements Callable<Integer> {
        @Spec
        CommandSpec spec;

        @Mixin
        ReportOptions output;

        @Parameters(paramLabel = "FILE", arity = "1..*", description = "One result file for each shard.")
        List<Path> files;

        @Override
        public Integer call() {
            return output.print(
                    spec.commandLine(),
                    ShardResult.merge(files.stream().map(ShardResult::read).toList()));
        }
    }
}
