package io.cinnabar.cli.bench;

import io.cinnabar.benchmark.scenario.Overload;
import io.cinnabar.benchmark.scenario.RateSearch;
import io.cinnabar.benchmark.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The scenarios that search for the highest rate. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
abstract class SearchCommand extends ScenarioCommand {
    @Option(
            names = "--p99-limit",
            converter = Quantities.Time.class,
            defaultValue = "50ms",
            description = "A rate is sustained if p99 is under this.")
    Duration p99Limit;

    @Option(
            names = "--duration",
            converter = Quantities.Time.class,
            defaultValue = "20s",
            description = "How long the reported rate must be sustained.")
    Duration duration;

    @Option(
            names = "--rates",
            split = ",",
            converter = Quantities.Count.class,
            description = "Try these rates instead of searching, as several shards must.")
    List<Long> fixedRates = List.of();

    final RateSearch createSearch(boolean isReadRateVaried) {
        List<Double> rates = fixedRates.stream().map(Long::doubleValue).toList();
        return new RateSearch(spec.name(), isReadRateVaried, p99Limit, duration, rates);
    }

    @Command(name = "throughput", description = "Finds the highest rate of commands.")
    static final class Throughput extends SearchCommand {
        @Override
        Scenario createScenario() {
            return createSearch(false);
        }
    }

    @Command(name = "hot-train", description = "Finds the highest rate of commands when one train gets half of them.")
    static final class HotTrain extends SearchCommand {
        @Override
        Scenario createScenario() {
            return createSearch(false);
        }

        @Override
        double getDefaultHotTrainShare() {
            return 0.5;
        }
    }

    @Command(name = "reads", description = "Finds the highest rate of availability reads beside the commands.")
    static final class Reads extends SearchCommand {
        @Override
        Scenario createScenario() {
            return createSearch(true);
        }
    }

    @Command(name = "overload", description = "Finds the highest rate of commands, then offers a multiple of it.")
    static final class Overloaded extends SearchCommand {
        @Option(names = "--factor", description = "The offered rate over the highest sustained one.")
        double factor = 3;

        @Override
        Scenario createScenario() {
            return new Overload(createSearch(false), factor, duration);
        }
    }
}
