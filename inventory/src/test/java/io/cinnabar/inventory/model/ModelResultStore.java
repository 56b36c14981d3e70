package io.cinnabar.inventory.model;

import io.cinnabar.engine.partition.Partition;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.TimedIds;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.ImportFence;
import io.cinnabar.protocol.inventory.Result;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;

/** The retry rules of docs/inventory.md, in front of the naive model. */
final class ModelResultStore {
    /** The result is null unless the code is {@code EXECUTED}. */
    record Reply(ResultCode code, Result<?> result) {}

    private record Key(long scope, String retailer, UUID requestId) {}

    private record StoredResult(byte[] payload, Result<?> result, long retentionEnd) {}

    private final Map<Key, StoredResult> results = new HashMap<>();

    /** {@code retailer} is null for any other caller. */
    Reply executeCommand(
            Command<?> command,
            String retailer,
            UUID requestId,
            long deadline,
            long now,
            Supplier<Result<?>> execution) {
        if (deadline > now + 15 * 60_000) {
            return new Reply(ResultCode.DEADLINE_TOO_FAR, null);
        }
        long idHigh = requestId.getMostSignificantBits();
        boolean isTimed = TimedIds.isTimed(idHigh);
        long segmentKey = getFirstSegmentKey(command);
        Key key = new Key(isTimed ? Partition.getNumber(segmentKey) : segmentKey, retailer, requestId);
        long retentionEnd = isTimed ? Math.max(deadline, TimedIds.getExpiryTime(idHigh)) : deadline;
        ByteWriter writer = new ByteWriter();
        command.encode(writer, 0, 0, 0);
        byte[] payload = writer.finish();
        StoredResult stored = results.get(key);
        if (stored != null && now <= stored.retentionEnd()) {
            if (!Arrays.equals(stored.payload(), payload)) {
                return new Reply(ResultCode.REQUEST_ID_REUSED, null);
            }
            results.put(key, new StoredResult(payload, stored.result(), Math.max(retentionEnd, stored.retentionEnd())));
        } else if (isOutsideWindow(idHigh, now) || isOutsideWindow(getCreatedIdHigh(command), now)) {
            return new Reply(ResultCode.ID_EXPIRED, null);
        } else if (now > deadline) {
            return new Reply(ResultCode.DEADLINE_EXCEEDED, null);
        } else {
            results.put(key, new StoredResult(payload, execution.get(), retentionEnd));
        }
        return new Reply(ResultCode.EXECUTED, results.get(key).result());
    }

    private static boolean isOutsideWindow(long idHigh, long now) {
        long lifetimeMillis = TimedIds.getExpiryTime(idHigh) - now;
        return TimedIds.isTimed(idHigh) && (lifetimeMillis < 0 || lifetimeMillis > 48 * 3_600_000);
    }

    private static long getCreatedIdHigh(Command<?> command) {
        return switch (command) {
            case Command.Hold hold -> hold.id().high();
            case Command.Buy buy -> buy.id().high();
            default -> 0;
        };
    }

    private static long getFirstSegmentKey(Command<?> command) {
        return switch (command) {
            case Command.SetFeedRecords _, Command.SetTimeZones _ -> ImportFence.SEGMENT_KEY;
            case Command.BookingUpdate update ->
                update.reference().keys().getFirst().segmentKey();
            case Command.BookingCommand creation ->
                creation.lines().getFirst().departure().getSegmentKey();
            case Command.DepartureCommand operation -> operation.departure().getSegmentKey();
        };
    }
}
