package io.cinnabar.transport.security;

import io.cinnabar.protocol.CallerNames;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The rate limiter of each retailer's name on one replica. They outlast a reload of the tokens. Thread-safe. */
final class RetailerRates {
    private final Map<String, RequestRateLimiter> limitersByName = new ConcurrentHashMap<>();

    void setRate(String name, int requestsPerSecond) {
        limitersByName
                .computeIfAbsent(name, _ -> new RequestRateLimiter(requestsPerSecond, System.nanoTime()))
                .setRate(requestsPerSecond);
    }

    /** Returns null unless {@code callerName} is that of a retailer. */
    @Nullable
    RequestRateLimiter findLimiter(String callerName) {
        return CallerNames.isRetailer(callerName) ? limitersByName.get(CallerNames.getTokenName(callerName)) : null;
    }
}
