package io.cinnabar.inventory.model;

import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.ImportFence;
import io.cinnabar.protocol.inventory.Result;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** The retry rules of docs/inventory.md, in front of the naive model. */
final class ModelResultStore {
    /** The result is null unless the code is {@code EXECUTED}. */
    record Reply(ResultCode code, Result<?> result) {}

    private record Key(long segmentKey, long requestId) {}

    private record StoredResult(byte[] payload, Result<?> result, long deadline) {}

    private final Map<Key, StoredResult> results = new HashMap<>();

    Reply executeCommand(Command<?> command, long requestId, long deadline, long now, Supplier<Result<?>> execution) {
        if (deadline > now + 15 * 60_000) {
            return new Reply(ResultCode.DEADLINE_TOO_FAR, null);
        }
        Key key = new Key(getFirstSegmentKey(command), requestId);
        ByteWriter writer = new ByteWriter();
        command.encode(writer, 0, 0, 0);
        byte[] payload = writer.finish();
        StoredResult stored = results.get(key);
        if (stored != null && now <= stored.deadline()) {
            if (!Arrays.equals(stored.payload(), payload)) {
                return new Reply(ResultCode.REQUEST_ID_REUSED, null);
            }
            results.put(key, new StoredResult(payload, stored.result(), Math.max(deadline, stored.deadline())));
        } else if (now > deadline) {
            return new Reply(ResultCode.DEADLINE_EXCEEDED, null);
        } else {
            results.put(key, new StoredResult(payload, execution.get(), deadline));
        }
        return new Reply(ResultCode.EXECUTED, results.get(key).result());
    }

    private static long getFirstSegmentKey(Command<?> command) {
        return switch (command) {
            case Command.SetFeedRecords _ -> ImportFence.SEGMENT_KEY;
            case Command.BookingUpdate update ->
                update.reference().keys().getFirst().segmentKey();
            case Command.BookingCommand creation ->
                creation.lines().getFirst().departure().getSegmentKey();
            case Command.DepartureCommand operation -> operation.departure().getSegmentKey();
        };
    }
}
