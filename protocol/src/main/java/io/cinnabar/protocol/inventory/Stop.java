package io.cinnabar.protocol.inventory;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A call at a station. Times are truncated to milliseconds. A train may call at the same {@code code} twice. */
public record Stop(
        String code,
        String name,
        @Nullable Instant arrivalTime,
        @Nullable Instant departureTime,
        boolean pickupAllowed,
        boolean dropOffAllowed) {
    public Stop {
        Limits.checkLabel("stop code", code);
        Limits.checkText("stop name", name, 0, Limits.MAX_NAME_BYTES);
        arrivalTime = DefinitionCodec.normalizeTime("arrivalTime", arrivalTime);
        departureTime = DefinitionCodec.normalizeTime("departureTime", departureTime);
    }

    /** Creates a stop without times that allows pickup and drop-off. */
    public Stop(String code, String name) {
        this(code, name, null, null, true, true);
    }
}
