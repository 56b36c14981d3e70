package io.cinnabar.client.named;

import org.jspecify.annotations.Nullable;

/** A line to resolve. {@code from} and {@code to} are the calls that it inherits in an exchange, if it omits them. */
record CompletedLine(
        NamedLineRequest request,
        @Nullable Call from,
        @Nullable Call to) {
    /** One of a train's {@code callCount} calls at {@code code}, named {@code name}; {@code callIndex} counts from 0. */
    record Call(String code, String name, int callIndex, int callCount) {}

    CompletedLine(NamedLineRequest request) {
        this(request, null, null);
    }
}
