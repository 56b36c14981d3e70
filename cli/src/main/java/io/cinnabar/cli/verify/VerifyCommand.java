package io.cinnabar.cli.verify;

import io.cinnabar.cli.cluster.DigestsCommand;
import io.cinnabar.cli.server.VerifyBackupCommand;
import picocli.CommandLine.Command;

/** Groups the commands that test the guarantees. */
@Command(
        name = "verify",
        description = "Tests the guarantees under faults. Exits with a nonzero status on a violation.",
        subcommands = {DigestsCommand.class, FaultsCommand.class, SimulateCommand.class, VerifyBackupCommand.class})
public final class VerifyCommand {}
