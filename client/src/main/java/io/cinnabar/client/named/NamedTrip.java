package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.Quota;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A direct train between two stations. Its times are the scheduled ones.
 *
 * @param fromCall names the call in a {@link NamedLineRequest}: the code, or {@code CODE#N} if the train calls there again
 * @param cancelled whether the train, or its call at either station, is cancelled
 */
public record NamedTrip(
        String train,
        LocalDate date,
        NamedStop from,
        NamedStop to,
        String fromCall,
        String toCall,
        int delayMinutes,
        boolean cancelled,
        boolean salesOpen,
        List<NamedAvailability.ClassCount> classes,
        @Nullable List<Quota.Count> quotas) {
    /** Trips by boarding time. A page may be short, or empty, although more follow; the last has no {@code nextCursor}. */
    public record Page(List<NamedTrip> trips, @Nullable String nextCursor) {}
}
