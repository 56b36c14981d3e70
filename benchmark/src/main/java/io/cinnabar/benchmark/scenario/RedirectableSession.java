package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.system.Session;
import io.cinnabar.client.ResultCallback;
import io.cinnabar.protocol.Operation;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A session that another thread can replace under load. Earlier ones stay open, so their requests still complete. */
final class RedirectableSession implements Session {
    private final List<Session> sessions = new CopyOnWriteArrayList<>();
    private volatile Session current;

    RedirectableSession(Session first) {
        sessions.add(first);
        current = first;
    }

    void redirect(Session next) {
        sessions.add(next);
        current = next;
    }

    @Override
    public <R> void submit(Operation<R> operation, ResultCallback<R> callback) {
        current.submit(operation, callback);
    }

    @Override
    public void close() {
        sessions.forEach(Session::close);
    }
}
