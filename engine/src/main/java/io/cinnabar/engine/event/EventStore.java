package io.cinnabar.engine.event;

import io.cinnabar.protocol.events.EventRead;
import io.cinnabar.storage.LogPoint;
import java.util.function.Consumer;

/** Keeps the events of the applied entries. It outlasts an engine. Confined to core, and never blocks. */
public interface EventStore {
    /** Keeps nothing, and never answers a read. */
    EventStore NONE = new EventStore() {};

    /**
     * Reports that an engine starts at {@code point}, which may be before or after the last appended entry.
     *
     * @param progressListener runs, in a core task of its own, when capacity or durability may have changed
     */
    default void startAt(LogPoint point, Runnable progressListener) {}

    /** Receives every entry in turn, once it and all before it are applied. The store closes {@code events}. */
    default void appendEntry(LogPoint point, EntryEvents events) {
        events.close();
    }

    /** Reports that the state differs from the majority's, so any of its events may be wrong. */
    default void discardEvents() {}

    /** Returns whether the engine may take further entries. */
    default boolean hasCapacity() {
        return true;
    }

    /**
     * Returns whether the appended events up to {@code index} are durable, and otherwise starts to make them so. No
     * snapshot is ready before that, because a state that is stored or transferred cannot emit them again.
     */
    default boolean requestDurability(long index) {
        return true;
    }

    /**
     * Returns whether the transferred state at which the engine has started may be stored, and otherwise starts to fetch
     * its events. The caller repeats it.
     *
     * @param canReplay whether the local log and the peers have the entries from which this replica could emit them
     */
    default TransferDurability requestTransferDurability(boolean canReplay) {
        return TransferDurability.DURABLE;
    }

    /** Returns whether a transfer lacks only its events, and no peer has supplied any for some seconds. */
    default boolean isTransferStalled() {
        return false;
    }

    /** Lets the running transfer be stored once the disk is marked as lacking events, which are then fetched later. */
    default void waiveTransferEvents() {}

    /**
     * Passes the encoded result of {@code read} to {@code callback}, on core. An empty one makes the client repeat it.
     *
     * @param point includes every command that was acknowledged before the read arrived; it may not be appended yet
     */
    default void readEvents(EventRead read, LogPoint point, Consumer<byte[]> callback) {
        callback.accept(new byte[0]);
    }
}
