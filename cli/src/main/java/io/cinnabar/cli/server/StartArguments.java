package io.cinnabar.cli.server;

import io.cinnabar.cli.logging.LogFormat;
import io.cinnabar.cli.support.UuidConverter;
import io.cinnabar.client.SettingsFiles;
import io.cinnabar.engine.SchedulerKind;
import io.cinnabar.recovery.RouteChoice;
import io.cinnabar.server.config.ClusterFormatter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import picocli.CommandLine;

/**
 * Parses the usual arguments of {@code cinnabar start} without picocli, whose class files are too old for the AOT cache
 * and took half of a replica's start-up. Anything unusual or invalid is left to picocli, with its help and messages.
 */
public final class StartArguments {
    private static final String EXIT_WITH_PARENT = "exit-with-parent";
    private static final String STANDBY = "standby";

    /** Every option of {@link StartCommand}, since each may come from the environment. */
    static final List<String> KEYS = List.of(
            "cluster-id",
            "replica-id",
            "replicas",
            "data-directory",
            "reader",
            "reader-address",
            "listen-address",
            "generation",
            "site",
            "preferred-sites",
            "workers",
            "scheduler",
            "route",
            "checkpoint-log-bytes",
            "log-retention-bytes",
            "state-memory-bytes",
            "purge-interval-minutes",
            "event-retention-hours",
            "event-retention-bytes",
            "peer-proxy",
            "runtime-directory",
            "assume-rollback",
            "log-format",
            STANDBY,
            EXIT_WITH_PARENT);

    private StartArguments() {}

    /** Accepts {@code start DIRECTORY [--key VALUE]...}, and applies the defaults of {@link ConfigurationDefaults}. */
    public static Optional<StartCommand> tryParse(String[] arguments, Map<String, String> environment) {
        if (arguments.length < 2 || !arguments[0].equals("start") || arguments[1].startsWith("-")) {
            return Optional.empty();
        }
        try {
            StartCommand command = new StartCommand();
            command.arguments = List.of(arguments);
            command.replica = new ReplicaOptions();
            command.replica.directory = Path.of(arguments[1]);
            Map<String, String> values = readDefaults(command.replica.directory, environment);
            values.putAll(parseFlags(arguments));
            for (Map.Entry<String, String> entry : values.entrySet()) {
                setOption(command, entry.getKey(), entry.getValue());
            }
            return Optional.of(command);
        } catch (IOException | IllegalArgumentException e) {
            return Optional.empty();
        }
    }

    /** Parses {@code arguments} again, with the present content of the configuration file. */
    static StartCommand parseAgain(List<String> arguments) {
        return tryParse(arguments.toArray(String[]::new), System.getenv()).orElseGet(() -> {
            StartCommand command = new StartCommand();
            new CommandLine(command)
                    .setExpandAtFiles(false)
                    .setCaseInsensitiveEnumValuesAllowed(true)
                    .parseArgs(arguments.subList(1, arguments.size()).toArray(String[]::new));
            return command;
        });
    }

    private static Map<String, String> readDefaults(Path directory, Map<String, String> environment)
            throws IOException {
        Properties properties = readConfigurationFile(directory.resolve(ClusterFormatter.CONFIGURATION_FILE));
        Map<String, String> values = new HashMap<>();
        for (String key : properties.stringPropertyNames()) {
            values.put(key, properties.getProperty(key));
        }
        for (String key : KEYS) {
            String value = environment.get(getVariableName(key));
            if (value != null) {
                values.put(key, value);
            }
        }
        return values;
    }

    static Properties readConfigurationFile(Path file) throws IOException {
        Properties properties = SettingsFiles.readProperties(file);
        // Properties keeps trailing whitespace, which would select another, empty directory. Stripping it would abandon
        // the data of a replica that has already run with that value.
        String dataDirectory = properties.getProperty("data-directory", "");
        if (!dataDirectory.equals(dataDirectory.stripTrailing())) {
            throw new IllegalArgumentException(
                    "data-directory='%s' in file=%s ends with whitespace".formatted(dataDirectory, file));
        }
        properties.replaceAll((key, value) -> value.toString().strip());
        return properties;
    }

    static String getVariableName(String key) {
        return "CINNABAR_" + key.toUpperCase(Locale.ROOT).replace('-', '_');
    }

    private static Map<String, String> parseFlags(String[] arguments) {
        Map<String, String> values = new HashMap<>();
        for (int index = 2; index < arguments.length; index++) {
            requireUsual(arguments[index].startsWith("--"));
            String key = arguments[index].substring(2);
            boolean hasValue = !key.equals(EXIT_WITH_PARENT) && !key.equals(STANDBY);
            requireUsual(!hasValue || (index + 1 < arguments.length && !arguments[index + 1].startsWith("-")));
            requireUsual(values.put(key, hasValue ? arguments[++index] : "true") == null);
        }
        return values;
    }

    private static void setOption(StartCommand command, String key, String value) {
        requireUsual(!value.isEmpty() && !value.contains("$") && !value.contains("\""));
        String constantName = value.toUpperCase(Locale.ROOT);
        switch (key) {
            case "cluster-id" -> command.replica.clusterId = UuidConverter.parseUuid(value);
            case "replica-id" -> command.replica.replicaId = Integer.parseInt(value);
            case "replicas" -> command.replica.addresses = List.of(value.split(",", -1));
            case "data-directory" -> command.replica.dataDirectory = Path.of(value);
            case "listen-address" -> command.listenAddress = value;
            case "reader" -> command.readerNumber = Integer.parseInt(value);
            case "reader-address" -> command.readerAddress = value;
            case "generation" -> command.generation = Long.parseLong(value);
            case "site" -> command.siteName = value;
            case "preferred-sites" -> command.preferredSiteNames = List.of(value.split(",", -1));
            case "workers" -> command.workerCount = Integer.parseInt(value);
            case "scheduler" -> command.scheduler = SchedulerKind.valueOf(constantName);
            case "route" -> command.route = RouteChoice.valueOf(constantName);
            case "checkpoint-log-bytes" -> command.checkpointLogBytes = Long.parseLong(value);
            case "log-retention-bytes" -> command.logRetentionBytes = Long.parseLong(value);
            case "state-memory-bytes" -> command.stateMemoryBytes = Long.parseLong(value);
            case "purge-interval-minutes" -> command.purgeIntervalMinutes = Long.parseLong(value);
            case "event-retention-hours" -> command.eventRetentionHours = Integer.parseInt(value);
            case "event-retention-bytes" -> command.eventRetentionBytes = Long.parseLong(value);
            case "runtime-directory" -> command.runtimeDirectory = Path.of(value);
            case "assume-rollback" -> {
                requireUsual(value.equals("true") || value.equals("false"));
                command.assumesRollback = Boolean.parseBoolean(value);
            }
            case "log-format" -> command.logFormat = LogFormat.valueOf(constantName);
            case STANDBY -> {
                requireUsual(value.equals("true"));
                command.isStandby = true;
            }
            case EXIT_WITH_PARENT -> {
                requireUsual(value.equals("true"));
                command.exitsWithParent = true;
            }
            default -> requireUsual(false);
        }
    }

    private static void requireUsual(boolean isUsual) {
        if (!isUsual) {
            throw new IllegalArgumentException("the arguments need the full parser");
        }
    }
}
