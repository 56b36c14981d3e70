package io.cinnabar.cli;

import io.cinnabar.cli.bench.BenchCommand;
import io.cinnabar.cli.bench.DemoCommand;
import io.cinnabar.cli.bench.DevCommand;
import io.cinnabar.cli.server.FormatCommand;
import io.cinnabar.cli.server.StartCommand;
import io.cinnabar.cli.verify.VerifyCommand;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of the {@code cinnabar} command. */
@Command(
        name = "cinnabar",
        description = "A replicated seat-inventory service.",
        version = "cinnabar 0.1.0",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        usageHelpAutoWidth = true,
        scope = ScopeType.INHERIT)
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine(arguments).execute(arguments));
    }

    /** Builds only the subcommand that {@code arguments} name, because reflecting on all of them delays a rejoin. */
    static CommandLine createCommandLine(String... arguments) {
        Map<String, Supplier<Object>> subcommands = listSubcommands();
        if (arguments.length > 0 && subcommands.containsKey(arguments[0])) {
            subcommands.keySet().removeIf(name -> !name.equals(arguments[0]));
        }
        CommandLine commandLine = new CommandLine(new Main());
        subcommands.forEach((name, factory) -> commandLine.addSubcommand(name, factory.get()));
        return commandLine.setCaseInsensitiveEnumValuesAllowed(true).setExecutionExceptionHandler(Main::reportFailure);
    }

    private static Map<String, Supplier<Object>> listSubcommands() {
        Map<String, Supplier<Object>> subcommands = new LinkedHashMap<>();
        subcommands.put("format", () -> new FormatCommand());
        subcommands.put("start", () -> new StartCommand());
        subcommands.put("demo", () -> new DemoCommand());
        subcommands.put("dev", () -> new DevCommand());
        subcommands.put("bench", () -> new BenchCommand());
        subcommands.put("verify", () -> new VerifyCommand());
        subcommands.put("help", () -> new CommandLine.HelpCommand());
        return subcommands;
    }

    private static int reportFailure(Exception failure, CommandLine commandLine, CommandLine.ParseResult parseResult) {
        if (failure.getMessage() == null || System.getenv("CINNABAR_DEBUG") != null) {
            failure.printStackTrace(commandLine.getErr());
        } else {
            commandLine.getErr().println("error: " + failure.getMessage());
        }
        return CommandLine.ExitCode.SOFTWARE;
    }
}
