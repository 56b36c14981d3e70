package io.cinnabar.cli.server;

import io.cinnabar.client.SettingsFiles;
import io.cinnabar.server.config.ClusterFormatter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Supplies the options that no flag sets: from {@code CINNABAR_OPTION_NAME}, or else from the configuration file in
 * the directory that is the command's first parameter.
 */
final class ConfigurationDefaults implements IDefaultValueProvider {
    private @Nullable Properties properties;

    @Override
    public @Nullable String defaultValue(ArgSpec argument) throws IOException {
        if (!(argument instanceof OptionSpec option) || option.usageHelp() || option.versionHelp()) {
            return null;
        }
        String key = option.longestName().substring(2);
        String variable = System.getenv(StartArguments.getVariableName(key));
        Path directory = option.command().positionalParameters().getFirst().getValue();
        if (variable != null || directory == null) {
            return variable;
        }
        if (properties == null) {
            try {
                properties = readProperties(directory.resolve(ClusterFormatter.CONFIGURATION_FILE), option.command());
            } catch (IllegalArgumentException invalid) {
                throw new ParameterException(option.command().commandLine(), invalid.getMessage());
            }
        }
        return properties.getProperty(key);
    }

    private static Properties readProperties(Path file, CommandSpec command) throws IOException {
        if (!Files.exists(file)) {
            throw new IllegalArgumentException("file=%s does not exist; `cinnabar format` creates it".formatted(file));
        }
        Properties fileProperties = StartArguments.readConfigurationFile(file);
        for (String key : fileProperties.stringPropertyNames()) {
            // The other commands read only the keys that identify the replica.
            if (command.userObject() instanceof StartCommand && command.findOption("--" + key) == null) {
                throw new IllegalArgumentException(SettingsFiles.describeUnknownKey(file, key) + " in file=" + file);
            }
        }
        return fileProperties;
    }
}
