package io.cinnabar.engine;

import io.cinnabar.engine.details.DetailsConsumer;
import io.cinnabar.engine.partition.RequestGroup;
import io.cinnabar.engine.partition.Segment;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.Envelope;
import io.cinnabar.protocol.MalformedMessageException;
import java.util.Map;

/**
 * A deterministic application whose whole state is in segments and details. Each thread has its own instance, so fields
 * may hold scratch space but no state. A request is an {@link Envelope} at {@code offset} in {@code array}.
 *
 * <p>The bytes written to images and results must depend only on the request, the log time and the declared segments.
 * An exception from execution stops the replica.
 */
public interface StateMachine {
    /**
     * Checks a request with a valid header before it enters the log. Whatever passes must execute without an exception
     * in every state, and touch only what it declares.
     *
     * @throws MalformedMessageException if the body or the declared keys are invalid
     */
    void validate(byte[] array, int offset, boolean isCommand);

    /** Returns the first {@link FormatVersion} that has a valid request. A cluster below it refuses the request. */
    default int getSinceVersion(byte[] array, int offset, boolean isCommand) {
        return FormatVersion.V1;
    }

    /** Returns whether a valid command needs the admin role rather than the sell role. */
    boolean isAdministrative(byte[] array, int offset);

    /** Returns whether only a replica itself may submit a valid command, on behalf of a caller that it has checked. */
    default boolean isInternal(byte[] array, int offset) {
        return false;
    }

    /** Returns whether a valid read can return personal data, and so needs the details role rather than the read role. */
    default boolean readsDetails(byte[] array, int offset) {
        return false;
    }

    /** Returns whether a valid command can add to the state, and so is refused at the memory limit. */
    default boolean canGrowState(byte[] array, int offset) {
        return true;
    }

    /** Returns whether a valid command is refused once the records of opaque ids have used up their budget. */
    default boolean needsOpaqueIdBudget(byte[] array, int offset) {
        return false;
    }

    /** Returns the bytes in which an existing segment remembers ids that never expire. It must change no state. */
    default long measureOpaqueIdBytes(Segment segment) {
        return 0;
    }

    /** Is {@link #measureOpaqueIdBytes} for an existing shared segment. */
    default long measureSharedOpaqueIdBytes(Segment segment) {
        return 0;
    }

    /** Returns the bytes of the results in an existing shared segment, for each hash of a retailer's name. It must change no state. */
    default Map<Long, Long> measureRetailerBytes(Segment segment, long logTime) {
        return Map.of();
    }

    /**
     * Returns whether a valid read is a scan: it has one key, and is executed once for each segment of a page that
     * starts at that key, all at one log position. {@code SegmentScan} defines the order and the combined result.
     */
    default boolean isScan(byte[] array, int offset) {
        return false;
    }

    /** Returns whether a valid read can take as long as hundreds of commands, so that other requests need another worker. */
    default boolean isLargeRead(byte[] array, int offset) {
        return false;
    }

    /**
     * Returns whether a valid read asks for a {@link io.cinnabar.protocol.ScanPage}. It is executed once for each segment
     * of a snapshot, in the background, and cannot read details. It may {@link ExecutionContext#continueScanAt continue} a
     * large segment on the next page. Scans whose bodies start with the same byte share their limits.
     */
    default boolean isSnapshotScan(byte[] array, int offset) {
        return false;
    }

    /** Loads the memory that the requests of {@code group} will probably access. It must change no state. */
    default void prefetch(RequestGroup group) {}

    /** Executes a command and appends its result. */
    void executeCommand(byte[] array, int offset, ExecutionContext context, ByteWriter result);

    /**
     * For a command that is a {@link io.cinnabar.protocol.Deadlines#isLookup lookup}: appends its result and returns true if the state shows
     * that it may have been applied before, so that executing it would change nothing. Must not write to a segment.
     */
    default boolean answerWithoutGrowth(byte[] array, int offset, ExecutionContext context, ByteWriter result) {
        return false;
    }

    /** Executes a read and appends its result. Writing to an image throws. */
    void executeRead(byte[] array, int offset, ExecutionContext context, ByteWriter result);

    /** Reclaims expired data in segment 0 of {@code context}, which exists. */
    default void sweep(ExecutionContext context) {}

    /** Reclaims expired data in the shared segment of {@code context}, which has no other. */
    default void sweepShared(ExecutionContext context) {}

    /** Builds the indexes of an existing segment that was just loaded, which its first request would otherwise do. */
    default void buildIndexes(Segment segment) {}

    /** Is {@link #buildIndexes} for the shared segment of a partition that was loaded as of {@code logTime}. */
    default void buildSharedIndexes(Segment segment, long logTime) {}

    /** Passes all details that an existing segment refers to, in any order. It must change no state. */
    default void listDetails(Segment segment, DetailsConsumer consumer) {}
}
