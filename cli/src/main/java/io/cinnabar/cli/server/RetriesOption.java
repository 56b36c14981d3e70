package io.cinnabar.cli.server;

import picocli.CommandLine.Option;

/** The option of every command that converts data of release 0.1, whose stored results answer no retry afterwards. */
final class RetriesOption {
    @Option(
            names = "--retries-ended",
            description = "For data of release 0.1, confirms that no application will retry a request that it sent.")
    boolean hasRetryingEnded;

    /** Returns the time by which all results of release 0.1 must have expired. */
    long getNowMillis() {
        return hasRetryingEnded ? Long.MAX_VALUE : System.currentTimeMillis();
    }
}
