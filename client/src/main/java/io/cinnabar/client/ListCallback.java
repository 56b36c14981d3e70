package io.cinnabar.client;

import java.util.ArrayList;
import java.util.List;

/** Collects the results of one indivisible batch, which arrive in order on the I/O thread. */
final class ListCallback<R> implements ResultCallback<R> {
    final FutureCallback<List<R>> future = new FutureCallback<>();
    private final List<R> results = new ArrayList<>();
    private final int expectedCount;

    ListCallback(int expectedCount) {
        this.expectedCount = expectedCount;
    }

    @Override
    public void onResult(R result) {
        results.add(result);
        if (results.size() == expectedCount) {
            future.onResult(results);
        }
    }

    @Override
    public void onFailure(CinnabarException failure) {
        future.onFailure(failure);
    }
}
