package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.Quota;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The quotas of a departure, by name. Leg {@code i} starts at the stop whose code is at index {@code i} of {@code stops}. */
public record NamedQuotas(String train, LocalDate date, List<String> stops, List<Usage> quotas) {
    /** A {@link Quota} with its sold and held tickets, by leg. */
    public record Usage(
            String name, int limit, @Nullable String travelClass, boolean withoutSeat, List<Integer> usedCounts) {
        static Usage from(Quota.Usage usage) {
            Quota quota = usage.quota();
            return new Usage(quota.name(), quota.limit(), quota.travelClass(), quota.withoutSeat(), usage.usedCounts());
        }
    }
}
