package io.cinnabar.cli.support;

import io.cinnabar.client.CinnabarClient;
import io.cinnabar.client.CinnabarException;
import io.cinnabar.client.ClientSettings;
import io.cinnabar.client.named.NamedRejection;
import io.cinnabar.client.named.NamedResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that talks to a cluster: finds it, prints results as text or JSON, and maps failures to exit codes. */
public abstract class ClientCommand implements Callable<Integer> {
    private static final String CLIENT_VARIABLE = "CINNABAR_CLIENT";

    @Spec
    protected CommandSpec spec;

    @Option(names = "--json", description = "Print one line of JSON.")
    protected boolean isJson;

    @Option(
            names = "--client",
            paramLabel = "FILE",
            description = "The cluster's client.properties. Default: $" + CLIENT_VARIABLE
                    + ", then the cluster of `cinnabar dev`.")
    @Nullable
    Path clientFile;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "How long to retry a request. Default: 10s, or the value in FILE.")
    protected @Nullable Duration timeout;

    private @Nullable CinnabarClient client;

    private record Failure(
            CinnabarException.Reason reason,
            boolean outcomeUnknown,
            String message,
            @Nullable String retryFlags) {}

    /** Does the command's work, and returns its exit code. */
    protected abstract int run() throws IOException, InterruptedException;

    /** Returns the flags with which the command can be repeated safely, or null if it needs none. */
    protected @Nullable String getRetryFlags() {
        return null;
    }

    /** Returns the file that precedes the environment's, or null. */
    protected @Nullable Path getDefaultClientFile() {
        return null;
    }

    @Override
    public final Integer call() throws IOException, InterruptedException {
        try {
            int exitCode = run();
            return getOut().checkError() ? reportLostOutput(exitCode) : exitCode;
        } catch (CompletionException e) {
            return switch (e.getCause()) {
                case CinnabarException failure -> reportFailure(failure);
                case RejectedExecutionException busy ->
                    reportFailure(new CinnabarException(
                            CinnabarException.Reason.BACKPRESSURE, false, null, String.valueOf(busy.getMessage())));
                case RuntimeException failure -> throw failure;
                case null, default -> throw e;
            };
        } finally {
            getOut().flush();
            if (client != null) {
                client.close();
            }
        }
    }

    /** Connects on the first call. */
    protected final CinnabarClient getClient() throws IOException {
        if (client == null) {
            client = CinnabarClient.connect(loadClientSettings());
        }
        return client;
    }

    protected final ClientSettings loadClientSettings() throws IOException {
        ClientSettings settings = ClientSettings.load(findClientFile());
        if (timeout != null) {
            // A wait for the cluster consists of many requests, and may outlast the limit of one.
            settings = settings.toBuilder()
                    .requestTimeout(Collections.min(List.of(timeout, CinnabarClient.MAX_RETENTION)))
                    .build();
        }
        return settings;
    }

    protected final PrintWriter getOut() {
        return spec.commandLine().getOut();
    }

    protected final PrintWriter getErr() {
        return spec.commandLine().getErr();
    }

    protected final ParameterException createUsageError(String message) {
        return new ParameterException(spec.commandLine(), message);
    }

    protected final <T> void printValue(T value, BiConsumer<T, PrintWriter> textPrinter) {
        if (isJson) {
            getOut().println(Json.format(value));
        } else {
            textPrinter.accept(value, getOut());
        }
    }

    /** Prints the value or the rejection, and returns the exit code. */
    protected final <T> int printResult(NamedResult<T> result, BiConsumer<T, PrintWriter> textPrinter) {
        if (result.rejection() != null) {
            return reportRejection(result.rejection());
        }
        printValue(result.requireValue(), textPrinter);
        return ExitCode.OK;
    }

    protected final int reportRejection(NamedRejection rejection) {
        if (isJson) {
            getOut().println(Json.format(Map.of("rejection", rejection)));
        } else {
            getErr().printf(
                            "rejected: %s: %s%s%s%n",
                            rejection.cause(),
                            Table.removeControlCharacters(rejection.message()),
                            rejection.lineIndex() == null ? "" : " (line index %d)".formatted(rejection.lineIndex()),
                            rejection.currentReference() == null
                                    ? ""
                                    : " (booking %s, version %d)"
                                            .formatted(rejection.currentReference(), rejection.currentVersion()));
        }
        return ExitCodes.REJECTED;
    }

    /** Prints a failure to reach the cluster, and returns the exit code. */
    protected int reportFailure(CinnabarException failure) {
        boolean canRetry = failure.isOutcomeUnknown() && failure.getReason() != CinnabarException.Reason.ID_EXPIRED;
        String retryFlags = canRetry ? getRetryFlags() : null;
        if (isJson) {
            getOut().println(Json.format(Map.of(
                    "failure",
                    new Failure(
                            failure.getReason(),
                            failure.isOutcomeUnknown(),
                            String.valueOf(failure.getMessage()),
                            retryFlags))));
        }
        getErr().println("error: " + failure.getMessage());
        if (retryFlags != null) {
            printRetryAdvice(retryFlags);
        }
        return failure.isOutcomeUnknown() ? ExitCodes.OUTCOME_UNKNOWN : ExitCodes.NOT_APPLIED;
    }

    /** The exit code of a command that changes the state must still say whether it is safe to run again. */
    private int reportLostOutput(int exitCode) throws IOException {
        String message = "cannot write the result to standard output";
        String retryFlags = getRetryFlags();
        if (retryFlags == null) {
            throw new IOException(message);
        }
        getErr().println("error: " + message);
        if (exitCode != ExitCode.OK) {
            return exitCode;
        }
        printRetryAdvice(retryFlags);
        return ExitCodes.OUTCOME_UNKNOWN;
    }

    private void printRetryAdvice(String retryFlags) {
        getErr().println("To learn the outcome without applying it twice, repeat the command with " + retryFlags);
    }

    protected final Path findClientFile() throws IOException {
        String variable = System.getenv(CLIENT_VARIABLE);
        Path chosenFile = clientFile == null ? getDefaultClientFile() : clientFile;
        Path file = chosenFile == null && variable != null && !variable.isEmpty() ? Path.of(variable) : chosenFile;
        if (file == null) {
            return DevelopmentClusterLink.findClientFile()
                    .orElseThrow(() -> new IllegalArgumentException(
                            "no cluster is known: run `cinnabar dev`, or name its client.properties with --client or "
                                    + CLIENT_VARIABLE));
        }
        if (!Files.isRegularFile(file)) {
            throw new IllegalArgumentException(
                    "client=%s is not a file; `cinnabar format` writes client.properties".formatted(file));
        }
        return file;
    }
}
