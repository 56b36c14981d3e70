package io.cinnabar.recovery.fetch;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.recovery.message.Query;
import org.jspecify.annotations.Nullable;

/** One request's worth of work. It may be sent several times, but only one response is processed at a time. */
public interface Fetch {
    Query getQuery();

    boolean canUse(Source source);

    /** Returns whether the work is no longer needed. */
    boolean isCancelled();

    /**
     * Verifies and consumes a response, on a background thread.
     *
     * @return the completion, which runs on the core thread unless the fetch is cancelled
     * @throws io.cinnabar.protocol.MalformedMessageException if the response is invalid; it is then fetched
     *     again, so the effects until then must be repeatable
     */
    Runnable process(ByteReader body);

    /** Follows the completion of a response from {@code source}. Returns whether work is left for another request. */
    default boolean continueAfter(Source source) {
        return false;
    }

    /** Produces work on the core thread. */
    interface Supplier {
        /** Returns the most urgent work that {@code source} can serve, or null. */
        @Nullable
        Fetch pollFetch(Source source);
    }
}
