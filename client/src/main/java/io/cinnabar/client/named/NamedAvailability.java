package io.cinnabar.client.named;

import java.time.LocalDate;
import java.util.List;

/** The seats that are free on every leg of a range. */
public record NamedAvailability(
        String train, LocalDate date, NamedStop from, NamedStop to, boolean salesOpen, List<ClassCount> classes) {
    /** The free seats of one class, and all its seats. */
    public record ClassCount(String travelClass, int freeSeatCount, int seatCount) {}
}
