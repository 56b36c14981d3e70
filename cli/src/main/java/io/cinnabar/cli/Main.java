package io.cinnabar.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cinnabar.cli.bench.BenchCommand;
import io.cinnabar.cli.bench.DemoCommand;
import io.cinnabar.cli.bench.DevCommand;
import io.cinnabar.cli.cluster.CheckpointCommand;
import io.cinnabar.cli.cluster.ConfirmTimeCommand;
import io.cinnabar.cli.cluster.MemberCommand;
import io.cinnabar.cli.cluster.StatusCommand;
import io.cinnabar.cli.cluster.TransferLeaderCommand;
import io.cinnabar.cli.cluster.UpgradeCommand;
import io.cinnabar.cli.feed.EventsCommand;
import io.cinnabar.cli.feed.ExportCommand;
import io.cinnabar.cli.inventory.ListDeparturesCommand;
import io.cinnabar.cli.inventory.ManifestCommand;
import io.cinnabar.cli.inventory.OperateCommand;
import io.cinnabar.cli.inventory.ReaccommodateCommand;
import io.cinnabar.cli.inventory.ReadCommands;
import io.cinnabar.cli.inventory.SaleCommand;
import io.cinnabar.cli.inventory.SearchCommands;
import io.cinnabar.cli.inventory.UpdateCommand;
import io.cinnabar.cli.logging.LoggingProvider;
import io.cinnabar.cli.security.CertificateCommand;
import io.cinnabar.cli.security.TokenCommand;
import io.cinnabar.cli.server.ArchiveCommand;
import io.cinnabar.cli.server.BackupCommand;
import io.cinnabar.cli.server.ForceVoteCommand;
import io.cinnabar.cli.server.FormatCommand;
import io.cinnabar.cli.server.MigrateCommand;
import io.cinnabar.cli.server.ReplaceCommand;
import io.cinnabar.cli.server.RestoreCommand;
import io.cinnabar.cli.server.SalvageCommand;
import io.cinnabar.cli.server.StartArguments;
import io.cinnabar.cli.server.StartCommand;
import io.cinnabar.cli.timetable.ImportCommand;
import io.cinnabar.cli.verify.VerifyCommand;
import io.cinnabar.protocol.SoftwareVersion;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of the {@code cinnabar} command. */
@Command(
        name = "cinnabar",
        description = "A replicated seat-inventory service.",
        version = "cinnabar " + SoftwareVersion.CURRENT,
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        usageHelpAutoWidth = true,
        scope = ScopeType.INHERIT)
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        // Numbers in files, responses and messages have the same digits on every machine.
        Locale.setDefault(Locale.ROOT);
        LoggingProvider.select();
        Optional<StartCommand> start = StartArguments.tryParse(arguments, System.getenv());
        System.exit(start.isPresent() ? runReplica(start.get()) : runCommand(arguments));
    }

    private static int runReplica(StartCommand command) {
        try {
            return command.call();
        } catch (IOException | RuntimeException e) {
            return reportFailure(e, new PrintWriter(System.err, true, UTF_8));
        }
    }

    private static int runCommand(String[] arguments) {
        // JSON and CSV are UTF-8 in any locale. Unlike System.out, this stream reports a failed write.
        PrintWriter out = new PrintWriter(new FileOutputStream(FileDescriptor.out), true, UTF_8);
        int exitCode = createCommandLine(arguments).setOut(out).execute(arguments);
        out.flush();
        return exitCode;
    }

    /** Builds only the subcommand that {@code arguments} name, because reflecting on all of them is slow. */
    static CommandLine createCommandLine(String... arguments) {
        Map<String, Supplier<Object>> subcommands = listSubcommands();
        if (arguments.length > 0 && subcommands.containsKey(arguments[0])) {
            subcommands.keySet().removeIf(name -> !name.equals(arguments[0]));
        }
        CommandLine commandLine = new CommandLine(new Main());
        subcommands.forEach((name, factory) -> commandLine.addSubcommand(name, factory.get()));
        return commandLine
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionStrategy(Main::executeDecodedArguments)
                .setParameterExceptionHandler(Main::reportUsageError)
                .setExecutionExceptionHandler((failure, command, _) -> reportFailure(failure, command.getErr()));
    }

    /** The JVM replaces the bytes of an argument that the locale cannot decode, which would name another stop or train. */
    private static int executeDecodedArguments(CommandLine.ParseResult parsed) {
        if (parsed.originalArgs().stream().anyMatch(argument -> argument.indexOf('\uFFFD') >= 0)) {
            return reportFailure(
                    new IllegalArgumentException(
                            "an argument is not valid in this locale's encoding; set LC_ALL=C.UTF-8"),
                    parsed.commandSpec().commandLine().getErr());
        }
        return new CommandLine.RunLast().execute(parsed);
    }

    private static Map<String, Supplier<Object>> listSubcommands() {
        Map<String, Supplier<Object>> subcommands = new LinkedHashMap<>();
        subcommands.put("format", () -> new FormatCommand());
        subcommands.put("start", () -> new StartCommand());
        subcommands.put("demo", () -> new DemoCommand());
        subcommands.put("dev", () -> new DevCommand());
        subcommands.put("status", () -> new StatusCommand());
        subcommands.put("import", () -> new ImportCommand());
        subcommands.put("trips", () -> new SearchCommands.SearchTrips());
        subcommands.put("stations", () -> new SearchCommands.ListStations());
        subcommands.put("set-time-zones", () -> new SearchCommands.SetTimeZones());
        subcommands.put("availability", () -> new ReadCommands.ShowAvailability());
        subcommands.put("seats", () -> new ReadCommands.ShowSeats());
        subcommands.put("hold", () -> new SaleCommand.Hold());
        subcommands.put("purchase", () -> new UpdateCommand.Purchase());
        subcommands.put("buy", () -> new SaleCommand.Buy());
        subcommands.put("extend", () -> new UpdateCommand.Extend());
        subcommands.put("release", () -> new UpdateCommand.Release());
        subcommands.put("booking", () -> new ReadCommands.ShowBooking());
        subcommands.put("cancel", () -> new UpdateCommand.Cancel());
        subcommands.put("exchange", () -> new UpdateCommand.Exchange());
        subcommands.put("amend", () -> new UpdateCommand.Amend());
        subcommands.put("exchange-for-hold", () -> new UpdateCommand.ExchangeForHold());
        subcommands.put("erase-details", () -> new UpdateCommand.EraseDetails());
        subcommands.put("departure", () -> new ReadCommands.ShowDeparture());
        subcommands.put("departures", () -> new ListDeparturesCommand());
        subcommands.put("manifest", () -> new ManifestCommand());
        subcommands.put("events", () -> new EventsCommand());
        subcommands.put("export", () -> new ExportCommand());
        subcommands.put("open-sales", () -> new OperateCommand.OpenSales());
        subcommands.put("close-sales", () -> new OperateCommand.CloseSales());
        subcommands.put("delay", () -> new OperateCommand.Delay());
        subcommands.put("quotas", () -> new ReadCommands.ShowQuotas());
        subcommands.put("set-quota", () -> new OperateCommand.SetQuota());
        subcommands.put("remove-quota", () -> new OperateCommand.RemoveQuota());
        subcommands.put("block", () -> new OperateCommand.Block());
        subcommands.put("unblock", () -> new OperateCommand.Unblock());
        subcommands.put("cancel-departure", () -> new OperateCommand.CancelDeparture());
        subcommands.put("reinstate", () -> new OperateCommand.Reinstate());
        subcommands.put("swap-coaches", () -> new ReaccommodateCommand.SwapCoaches());
        subcommands.put("move-passengers", () -> new ReaccommodateCommand.MovePassengers());
        subcommands.put("retire", () -> new OperateCommand.Retire());
        subcommands.put("transfer-leader", () -> new TransferLeaderCommand());
        subcommands.put("confirm-time", () -> new ConfirmTimeCommand());
        subcommands.put("checkpoint", () -> new CheckpointCommand());
        subcommands.put("backup", () -> new BackupCommand());
        subcommands.put("archive", () -> new ArchiveCommand());
        subcommands.put("restore", () -> new RestoreCommand());
        subcommands.put("salvage", () -> new SalvageCommand());
        subcommands.put("upgrade", () -> new UpgradeCommand());
        subcommands.put("migrate", () -> new MigrateCommand());
        subcommands.put("member", () -> new MemberCommand());
        subcommands.put("replace", () -> new ReplaceCommand());
        subcommands.put("force-vote", () -> new ForceVoteCommand());
        subcommands.put("token", () -> new TokenCommand());
        subcommands.put("certificate", () -> new CertificateCommand());
        subcommands.put("bench", () -> new BenchCommand());
        subcommands.put("verify", () -> new VerifyCommand());
        subcommands.put("completion", () -> new CompletionCommand());
        subcommands.put(RecordAotCacheCommand.NAME, () -> new RecordAotCacheCommand());
        subcommands.put("help", () -> new CommandLine.HelpCommand());
        return subcommands;
    }

    private static int reportUsageError(CommandLine.ParameterException failure, String[] arguments) {
        PrintWriter err = failure.getCommandLine().getErr();
        if (!failure.getCommandLine().getSubcommands().isEmpty()
                && failure.getCommandLine().getUnmatchedArguments().isEmpty()) {
            failure.getCommandLine().usage(err);
        }
        err.println("error: " + failure.getMessage());
        CommandLine.UnmatchedArgumentException.printSuggestions(failure, err);
        err.printf(
                "See `%s --help`.%n", failure.getCommandLine().getCommandSpec().qualifiedName());
        return CommandLine.ExitCode.USAGE;
    }

    private static int reportFailure(Exception failure, PrintWriter err) {
        if (failure.getMessage() == null || System.getenv("CINNABAR_DEBUG") != null) {
            failure.printStackTrace(err);
        } else if (failure instanceof NoSuchFileException missing && missing.getReason() == null) {
            err.printf("error: file=%s does not exist%n", missing.getFile());
        } else if (failure instanceof FileSystemException fileFailure && fileFailure.getReason() == null) {
            err.printf(
                    "error: %s: %s%n", failure.getMessage(), failure.getClass().getSimpleName());
        } else {
            err.println("error: " + failure.getMessage());
        }
        return CommandLine.ExitCode.SOFTWARE;
    }
}
