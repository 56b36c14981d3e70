package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.Coach;
import org.jspecify.annotations.Nullable;

/**
 * A line to resolve. {@code from} and {@code to} are the calls that it inherits in an exchange, if it omits them.
 *
 * @param kind the kind that it keeps if its class has both seats and berths; null for any
 */
record CompletedLine(
        NamedLineRequest request,
        @Nullable Call from,
        @Nullable Call to,
        Coach.@Nullable Kind kind) {
    /** One of a train's {@code callCount} calls at {@code code}, named {@code name}; {@code callIndex} counts from 0. */
    record Call(String code, String name, int callIndex, int callCount) {}

    CompletedLine(NamedLineRequest request) {
        this(request, null, null, null);
    }
}
