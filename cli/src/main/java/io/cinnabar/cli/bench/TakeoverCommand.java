package io.cinnabar.cli.bench;

import io.cinnabar.benchmark.scenario.Scenario;
import io.cinnabar.benchmark.scenario.Takeover;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code cinnabar bench takeover}. */
@Command(name = "takeover", description = "Kills a replica's process under load, and times its standby's rejoin.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class TakeoverCommand extends ScenarioCommand {
    @Mixin
    RejoinOptions rejoin;

    @Override
    Scenario createScenario() {
        return new Takeover(rejoin.repeatCount, rejoin.killsLeader, rejoin.window, rejoin.timeout);
    }
}
