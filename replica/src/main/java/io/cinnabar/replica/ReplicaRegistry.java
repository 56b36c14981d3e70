package io.cinnabar.replica;

import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.storage.LogEntry;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Where a component subscribes to a replica's events, so that {@link Replica} need not know it. Registration ends
 * when the replica starts. Listeners run on the core thread, in the order of their registration.
 */
public final class ReplicaRegistry {
    private final PeerMessageRouter peerRouter;
    private final List<Consumer<LogEntry>> entryListeners = new ArrayList<>();
    private final Map<AdminRequest.Action, IntConsumer> handlersByAction = new EnumMap<>(AdminRequest.Action.class);
    private final List<WarningSource> warningSources = new ArrayList<>();

    public interface WarningSource {
        /** Returns a sentence on what needs an operator now, or null. */
        @Nullable
        String findWarning();
    }

    ReplicaRegistry(Executor core) {
        peerRouter = new PeerMessageRouter(core);
    }

    public PeerMessageRouter getPeerRouter() {
        return peerRouter;
    }

    /** Passes each committed entry to {@code listener} after the engine has received it. A transfer skips entries. */
    public void addEntryListener(Consumer<LogEntry> listener) {
        entryListeners.add(listener);
    }

    /** Passes the argument of each request for {@code action} to {@code handler}. */
    public void registerAdminAction(AdminRequest.Action action, IntConsumer handler) {
        if (handlersByAction.putIfAbsent(action, handler) != null) {
            throw new IllegalStateException("action=%s already has a handler".formatted(action));
        }
    }

    /** Adds a section to the status, which the command line, the HTTP API and the dashboard show after "Replica N: ". */
    public void addStatusWarning(WarningSource source) {
        warningSources.add(source);
    }

    List<String> listStatusWarnings() {
        return warningSources.stream()
                .map(WarningSource::findWarning)
                .filter(Objects::nonNull)
                .toList();
    }

    void publishEntry(LogEntry entry) {
        for (Consumer<LogEntry> listener : entryListeners) {
            listener.accept(entry);
        }
    }

    /** An action without a handler, such as {@code GET_STATUS}, starts nothing. */
    void startAdminAction(AdminRequest request) {
        IntConsumer handler = handlersByAction.get(request.action());
        if (handler != null) {
            handler.accept(request.argument());
        }
    }
}
