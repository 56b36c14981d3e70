package io.cinnabar.client.named;

import io.cinnabar.protocol.inventory.DepartureId;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * A range of legs of one departure. A stop is given by its code or its name, ignoring case and accents. If the train
 * calls there twice, the shortest range applies; {@code CODE#2} selects the second call.
 *
 * @param from null for the first stop
 * @param to null for the last stop
 */
public record NamedRange(
        String train,
        LocalDate date,
        @Nullable String from,
        @Nullable String to) {
    public NamedRange {
        RequiredFields.check("train", train);
        RequiredFields.check("date", date);
        RequiredFields.checkNameLength("from", from);
        RequiredFields.checkNameLength("to", to);
    }

    DepartureId toDepartureId() {
        return new DepartureId(train, date);
    }
}
