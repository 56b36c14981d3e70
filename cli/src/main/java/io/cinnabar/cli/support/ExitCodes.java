package io.cinnabar.cli.support;

/** The exit codes of commands that talk to a cluster, besides picocli's 0 (success), 1 (error) and 2 (usage). */
public final class ExitCodes {
    /** The cluster executed the request and rejected it, for example because the train is sold out. */
    public static final int REJECTED = 3;
    /** The request failed, and this invocation certainly changed nothing. */
    public static final int NOT_APPLIED = 4;
    /** The command may have been applied, or may still be. */
    public static final int OUTCOME_UNKNOWN = 5;

    private ExitCodes() {}
}
