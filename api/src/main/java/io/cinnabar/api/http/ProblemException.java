package io.cinnabar.api.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.concurrent.CompletionException;

/** Ends a request with a problem. It is an expected outcome, so it has no stack trace. */
public final class ProblemException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient Problem problem;
    private final transient Map<String, String> headers;

    public ProblemException(Problem problem) {
        this(problem, Map.of());
    }

    public ProblemException(ProblemType type) {
        this(type, type.getTitle());
    }

    public ProblemException(ProblemType type, String detail) {
        this(Problem.create(type, detail), type.isRetryable() ? Map.of("retry-after", "1") : Map.of());
    }

    ProblemException(Problem problem, Map<String, String> headers) {
        super(problem.type(), null, false, false);
        this.problem = problem;
        this.headers = headers;
    }

    /** Returns whether {@code failure}, which may come from a future, is a problem of {@code type}. */
    public static boolean hasType(Throwable failure, ProblemType type) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof ProblemException exception
                && exception.problem.type().equals(Problem.formatType(type));
    }

    public Problem getProblem() {
        return problem;
    }

    /** Returns this problem for a request of which another attempt may have taken effect, or still may. */
    public ProblemException withUnknownOutcome() {
        return new ProblemException(problem.withUnknownOutcome(), headers);
    }

    /** Returns whether the replica is unavailable, and has not looked for the result of an earlier attempt. */
    boolean precedesLookup() {
        boolean isUnavailable = problem.status() == HttpResponseStatus.SERVICE_UNAVAILABLE.code()
                || hasType(this, ProblemType.RATE_LIMITED)
                || hasType(this, ProblemType.READ_ONLY);
        return isUnavailable
                && !hasType(this, ProblemType.MEMORY_FULL)
                && !hasType(this, ProblemType.RESULT_STORE_FULL);
    }

    Response toResponse(String path) {
        return new Response(
                problem.status(), "application/problem+json", Json.write(problem.withInstance(path)), headers);
    }
}
