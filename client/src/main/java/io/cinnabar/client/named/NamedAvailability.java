package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.Quota;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The seats that are free on every leg of a range. {@code quotas} is null if the departure has none. */
public record NamedAvailability(
        String train,
        LocalDate date,
        NamedStop from,
        NamedStop to,
        boolean salesOpen,
        List<ClassCount> classes,
        @Nullable List<Quota.Count> quotas) {
    /** The free seats of one class, and all its seats. */
    public record ClassCount(String travelClass, int freeSeatCount, int seatCount) {}
}
