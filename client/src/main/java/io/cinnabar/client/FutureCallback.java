package io.cinnabar.client;

import java.util.concurrent.CompletableFuture;

/** A future that is its own callback. */
sealed class FutureCallback<R> extends CompletableFuture<R> implements ResultCallback<R> permits VoterCallback {
    @Override
    public void onResult(R result) {
        complete(result);
    }

    @Override
    public void onFailure(CinnabarException failure) {
        completeExceptionally(failure);
    }
}
