package io.cinnabar.timetable.gtfs;

import io.cinnabar.timetable.csv.InputException;
import io.cinnabar.timetable.csv.NumberDigits;
import io.cinnabar.timetable.csv.TrainNumbers;
import io.cinnabar.timetable.gtfs.AssignedNames.Assignment;
import io.cinnabar.timetable.itinerary.Itinerary;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A physical train of the feed on one service date: a trip, or several trips that overlap. Compared by identity. */
public final class Train {
    private final Run run;
    private final LocalDate date;
    private final Itinerary itinerary;
    private final @Nullable Assignment assignment;
    private final boolean isMergedByRows;

    /** The trips that it merges; empty if it is a single trip. */
    private final List<Train> mergedTrips;

    private String name = "";

    Train(
            Run run,
            LocalDate date,
            Itinerary itinerary,
            @Nullable Assignment assignment,
            boolean isMergedByRows,
            List<Train> mergedTrips) {
        this.mergedTrips = mergedTrips;
        this.run = run;
        this.date = date;
        this.itinerary = itinerary;
        this.assignment = assignment;
        this.isMergedByRows = isMergedByRows;
    }

    static Train create(Run run, LocalDate date, ZoneId zone, AssignedNames names) {
        // This is not midnight on the days on which daylight saving time starts or ends.
        long origin = date.atTime(LocalTime.NOON).atZone(zone).minusHours(12).toEpochSecond();
        return new Train(
                run,
                date,
                new Itinerary(origin + run.shiftSeconds(), run.calls()),
                names.findAssignment(run, date),
                false,
                List.of());
    }

    public LocalDate getDate() {
        return date;
    }

    public Itinerary getItinerary() {
        return itinerary;
    }

    /** Returns the calls of its trip with the feed's local times, which are equal on all dates. */
    public Itinerary getUndatedItinerary() {
        return new Itinerary(run.shiftSeconds(), run.calls());
    }

    public String getTripId() {
        return run.tripId();
    }

    /** Returns the feed's train number, or the empty string. */
    public String getNumber() {
        return run.number();
    }

    /** Returns the {@linkplain TrainNumbers#toKey key} of the number. */
    public String getNumberKey() {
        return run.numberKey();
    }

    public NumberDigits getDigits() {
        return run.digits();
    }

    /** Returns whether {@code number} is this train's, in any spelling and with or without its category. Without a category, a common part is no evidence: 97-64 and 64 are two trains of a real feed. */
    public boolean mayHaveNumber(String number) {
        String key = TrainNumbers.toKey(number);
        NumberDigits digits = new NumberDigits(number);
        return !key.isEmpty()
                && (key.equals(getNumberKey())
                        || ((key + getNumberKey()).chars().anyMatch(Character::isLetter)
                                && getDigits().sharesWholeNumber(digits)
                                && !getDigits().isEvidentlyDifferent(digits)
                                && TrainNumbers.mayHaveOneCategory(key, getNumberKey())));
    }

    /** Returns the name from the operator's {@link AssignedNames}, which overrides all other evidence. */
    public @Nullable String getAssignedName() {
        return assignment == null ? null : assignment.name();
    }

    /** Returns the date of the departure that the operator has assigned, or null if the row gives only its name. */
    public @Nullable LocalDate getAssignedDate() {
        return assignment == null ? null : assignment.departureDate();
    }

    /** Returns whether rows name both trains, and as two departures: by two names, or by one with two dates. */
    boolean isAssignedApartFrom(Train other) {
        Assignment otherAssignment = other.assignment;
        return assignment != null
                && otherAssignment != null
                && (!assignment.name().equals(otherAssignment.name())
                        || (assignment.departureDate() != null
                                && otherAssignment.departureDate() != null
                                && !assignment.departureDate().equals(otherAssignment.departureDate())));
    }

    /** Returns nothing unless rows of {@code --train-names} have made several trips this train. */
    public List<Train> listTripsMergedByRows() {
        return isMergedByRows ? listNamingTrips() : List.of();
    }

    @Nullable
    Assignment getAssignment() {
        return assignment;
    }

    /** Returns the name that the train gets in an empty cluster. */
    public String getName() {
        return name;
    }

    /** Returns a name that {@code isFree} accepts, for a train whose {@link #getName} another departure has. */
    public String findFreeName(Predicate<String> isFree) {
        return TrainNames.findFreeName(this, isFree);
    }

    /** Returns those of its trips that a row names. Each has its own service date. */
    List<Train> listNamingTrips() {
        return (mergedTrips.isEmpty() ? List.of(this) : mergedTrips)
                .stream().filter(trip -> trip.assignment != null).toList();
    }

    void setName(String name) {
        this.name = name;
    }

    Run getRun() {
        return run;
    }

    /** Returns the name without a suffix. */
    public String getBaseName() {
        return run.number().isEmpty() ? Labels.toLabel(run.tripId()) : run.number();
    }

    @Override
    public String toString() {
        return "trip_id=%s (%s%s, %s)"
                .formatted(
                        InputException.quote(run.tripId()),
                        run.number().isEmpty() ? "" : "train " + run.number() + ", ",
                        itinerary,
                        run.location());
    }
}
