package io.cinnabar.client;

/**
 * Receives the outcome of one request. Exactly one method is called, once: on the client's I/O thread, or on the
 * submitting thread if the client refuses the request at once. It must not block.
 */
public interface ResultCallback<R> {
    /** Receives the result, which may be a typed rejection such as "sold out". */
    void onResult(R result);

    void onFailure(CinnabarException failure);
}
