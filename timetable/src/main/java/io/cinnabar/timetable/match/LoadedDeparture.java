package io.cinnabar.timetable.match;

import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.timetable.csv.NumberDigits;
import io.cinnabar.timetable.csv.TrainNumbers;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Itinerary;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What an import keeps in memory of a departure in the cluster. Compared by identity. */
public final class LoadedDeparture {
    /** Precedes the import source of a departure that an operator has declared cancelled. */
    static final String CANCELLED_PREFIX = "cancelled ";

    private final DepartureSummary summary;
    private final Itinerary itinerary;
    private final List<Integer> partHashes;
    private final @Nullable ImportRecord record;
    private final Set<ImportRecord.Input> inputs;
    private final List<String> numbers = new ArrayList<>(1);
    private final List<String> numberKeys;

    /** {@code itinerary} is that of {@code definition}; the caller shares its calls between departures. */
    public LoadedDeparture(
            DepartureSummary summary,
            DepartureDefinition definition,
            Itinerary itinerary,
            DefinitionPart.Hasher hasher) {
        this.summary = summary;
        this.itinerary = itinerary;
        partHashes = hasher.computeHashes(definition);
        record = ImportRecord.parse(getSource());
        inputs = record != null ? record.inputs() : inferInputs(definition);
        if (record == null) {
            // The name is a number or a trip id, which may have a suffix.
            String name = getId().getTrain();
            for (int end = name.length(); end > 0; end = name.lastIndexOf('-', end - 1)) {
                numbers.add(name.substring(0, end));
            }
        } else if (!record.number().isEmpty()) {
            numbers.add(record.number());
        }
        numberKeys = numbers.stream().map(TrainNumbers::toKey).toList();
    }

    public DepartureSummary getSummary() {
        return summary;
    }

    public DepartureId getId() {
        return summary.id();
    }

    public DepartureState getState() {
        return summary.state();
    }

    public boolean isOnSale() {
        return summary.salesOpen();
    }

    public boolean hasBookings() {
        return summary.hasBookings();
    }

    public boolean isRetired() {
        return getState().status() == DepartureState.Status.RETIRED;
    }

    public boolean isWithdrawn() {
        return getState().status() == DepartureState.Status.WITHDRAWN;
    }

    boolean isCancelled() {
        return getState().status() != DepartureState.Status.OPEN
                && getState().importSource().startsWith(CANCELLED_PREFIX);
    }

    /** Returns whether the cluster has ended its sales by time, and it has arrived by this machine's clock too. */
    boolean hasArrived() {
        Instant arrivalTime = summary.arrivalTime();
        return getState().status() == DepartureState.Status.OPEN
                && !isOnSale()
                && arrivalTime != null
                && arrivalTime.isBefore(Instant.now());
    }

    /** Returns its import source without a cancellation or a suspension. */
    public String getSource() {
        String source = SuspensionMarker.removeFrom(getState().importSource());
        return source.startsWith(CANCELLED_PREFIX) ? source.substring(CANCELLED_PREFIX.length()) : source;
    }

    /** Returns the state that it has after an import has closed its sales in order to replace it. */
    public DepartureState createSuspendedState(SuspensionMarker marker) {
        DepartureState state = getState();
        return new DepartureState(
                DepartureState.Status.WITHDRAWN,
                state.definitionHash(),
                state.origin(),
                marker.prependTo(getSource()),
                state.importedHash(),
                true,
                state.delayMinutes());
    }

    /** Returns its date, or all dates of its run if it is protected, and the dates before and after them. */
    public List<LocalDate> listAdjacentDates() {
        LocalDate date = getId().getServiceDate();
        return new DateRange(date, date.plusDays(isProtected() ? itinerary.countWholeDays() : 0))
                .addMargin(1)
                .listDates();
    }

    public String getFeedName() {
        return record == null ? "" : record.feedName();
    }

    public Itinerary getItinerary() {
        return itinerary;
    }

    public List<Integer> getPartHashes() {
        return partHashes;
    }

    public @Nullable ImportRecord getRecord() {
        return record;
    }

    /** Returns the optional inputs of the import that loaded it, as far as they are known. */
    public Set<ImportRecord.Input> getInputs() {
        return inputs;
    }

    public boolean isCreatedByOperator() {
        return record == null && getState().origin() == DepartureState.Origin.OPERATOR;
    }

    /** Returns whether an operator has opened its sales after an import withdrew it. */
    public boolean isReopened() {
        return getState().status() == DepartureState.Status.OPEN && getState().removedFromTimetable();
    }

    /** A departure that was imported without a feed name belongs to every feed, until a named one loads it. */
    public boolean belongsToOtherFeed(String feedName) {
        return !getFeedName().isEmpty() && !getFeedName().equals(feedName);
    }

    public boolean hasBlockedSeats() {
        return summary.hasBlockedSeats();
    }

    /** Returns whether it has bookings or manual changes, which a second departure of its train would lack. */
    public boolean isProtected() {
        return hasBookings() || !listManualChanges().isEmpty();
    }

    /** Returns whether it is protected by something that an operator can undo. */
    boolean hasRevocableProtection() {
        return hasBookings() || (isProtected() && !isRetired());
    }

    /** Returns what an operator has done to it, in words for a message. */
    public List<String> listManualChanges() {
        List<String> changes = new ArrayList<>(0);
        if (hasBlockedSeats()) {
            changes.add("blocked seats");
        }
        if (getState().status() == DepartureState.Status.CLOSED) {
            changes.add("closed sales");
        }
        if (getState().delayMinutes() > 0) {
            changes.add("a delay");
        }
        if (isCreatedByOperator() || (record != null && !record.partHashes().equals(partHashes))) {
            changes.add("its own definition");
        }
        if (isReopened()) {
            changes.add("reopened sales");
        }
        if (isRetired()) {
            changes.add("retirement");
        }
        return changes;
    }

    @SuppressWarnings("EnumOrdinal") // The hashes are listed by ordinal.
    public boolean hasManualStops() {
        int index = DefinitionPart.STOPS.ordinal();
        return isCreatedByOperator()
                || (record != null && !record.partHashes().get(index).equals(partHashes.get(index)));
    }

    @SuppressWarnings("EnumOrdinal")
    public boolean hasManualSchedule() {
        int index = DefinitionPart.SCHEDULE.ordinal();
        return isCreatedByOperator()
                || (record != null && !record.partHashes().get(index).equals(partHashes.get(index)));
    }

    /** Returns whether the last import gave it the stops of {@code itinerary}, whatever an operator has changed since. */
    boolean wasImportedWith(Itinerary itinerary) {
        return record != null
                && record.getPartHash(DefinitionPart.STOPS) == DefinitionPart.hashStops(itinerary.toStops());
    }

    /** Returns whether {@code train} has its number, or its trip id if either has no number. */
    boolean hasIdentifierOf(Train train) {
        return (numberKeys.isEmpty() || train.getNumberKey().isEmpty())
                ? getTripHash() == ImportRecord.hashTripId(train.getTripId())
                : numberKeys.contains(train.getNumberKey());
    }

    boolean mayHaveNumberOf(Train train) {
        return numbers.stream().anyMatch(train::mayHaveNumber);
    }

    /** Returns the keys of the numbers that it may have had in the feed; none if it had no number. */
    List<String> getNumberKeys() {
        return numberKeys;
    }

    /** Returns whether it has a number that is evidently different from that of {@code train}. */
    boolean hasOtherNumber(Train train) {
        return !numbers.isEmpty()
                && numbers.stream().map(NumberDigits::new).allMatch(train.getDigits()::isEvidentlyDifferent);
    }

    List<String> listTrainNumbers() {
        return numbers.stream()
                .flatMap(number -> new NumberDigits(number).listTrainNumbers().stream())
                .distinct()
                .toList();
    }

    boolean sharesWholeNumber(Train train) {
        return numbers.stream().map(NumberDigits::new).anyMatch(train.getDigits()::sharesWholeNumber);
    }

    public long getTripHash() {
        return record != null ? record.tripHash() : ImportRecord.hashTripId(getId().getTrain());
    }

    private Set<ImportRecord.Input> inferInputs(DepartureDefinition definition) {
        Set<ImportRecord.Input> inferred = EnumSet.noneOf(ImportRecord.Input.class);
        if (!isCreatedByOperator() && definition.salesCloseTime() != null) {
            inferred.add(ImportRecord.Input.CLOSE_BEFORE);
        }
        if (!isCreatedByOperator() && definition.retireTime() != null) {
            inferred.add(ImportRecord.Input.RETIRE_AFTER);
        }
        return inferred;
    }
}
