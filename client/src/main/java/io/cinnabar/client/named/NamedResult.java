package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.Rejection;
import io.cinnabar.protocol.inventory.Result;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The outcome of an executed request. Exactly one component is not null. */
public record NamedResult<T>(@Nullable T value, @Nullable NamedRejection rejection) {
    static <T> NamedResult<T> accept(T value) {
        return new NamedResult<>(value, null);
    }

    static <T> NamedResult<T> reject(NamedRejection rejection) {
        return new NamedResult<>(null, rejection);
    }

    static <V, T> NamedResult<T> convert(Result<V> result, Function<V, T> converter) {
        return result.isAccepted()
                ? accept(converter.apply(result.getValue()))
                : reject(NamedRejection.from(result.getRejection()));
    }

    /** Returns the value, or throws {@link IllegalStateException} if rejected. */
    public T requireValue() {
        if (value == null) {
            throw new IllegalStateException("expected an accepted result, but got " + rejection);
        }
        return value;
    }

    /** Returns this result, or throws {@link RejectedExecutionException} if a later attempt can have another. */
    NamedResult<T> requireFinal() {
        if (rejection != null && rejection.cause().isResolvedByCaller()) {
            throw new RejectedExecutionException(
                    "every attempt met a concurrent change, cause=%s; repeat the request".formatted(rejection.cause()));
        }
        return this;
    }

    boolean hasCause(Rejection.Cause cause) {
        return rejection != null && rejection.cause() == cause;
    }
}
