package io.cinnabar.timetable.load;

import io.cinnabar.protocol.inventory.DepartureId;

/** The cluster no longer has the departures that an import compared. Repeating the import is safe. */
public final class ConcurrentChangeException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    ConcurrentChangeException(DepartureId id) {
        this("departure=%s changed during the import, by a sale, an operator or another import; repeat the import"
                .formatted(id));
    }

    ConcurrentChangeException(String message) {
        super(message);
    }
}
