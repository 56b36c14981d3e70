package io.cinnabar.timetable.match;

import com.dynatrace.hash4j.hashing.Hashing;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureState;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.timetable.csv.TrainNumbers;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.gtfs.Train;
import io.cinnabar.timetable.itinerary.Alignment;
import io.cinnabar.timetable.itinerary.Call;
import io.cinnabar.timetable.itinerary.Itinerary;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What an import keeps in memory of a departure in the cluster. Compared by identity. */
public final class LoadedDeparture {
    /** Creates the departures of one import, which share their equal calls and stations. */
    public static final class Factory {
        private final @Nullable Duration retireAfter;
        private final Field.Hasher hasher = new Field.Hasher();
        private final Map<List<Call>, List<Call>> sharedCalls = new HashMap<>();
        private final Map<Set<Integer>, Set<Integer>> sharedStations = new HashMap<>();

        public Factory(@Nullable Duration retireAfter) {
            this.retireAfter = retireAfter;
        }

        public LoadedDeparture createDeparture(
                DepartureSummary summary, DepartureDefinition definition, byte[] storedRecord, boolean hasQuotas) {
            return new LoadedDeparture(summary, definition, storedRecord, hasQuotas, this);
        }
    }

    private final DepartureSummary summary;
    private final Itinerary itinerary;
    private final @Nullable Instant retireTime;
    private final boolean hasCloseTime;
    private final boolean hasQuotas;
    private final DepartureRecord record;
    private final long storedRecordHash;

    /** Whether an import has stored a record of either version. */
    private final boolean hasRecord;

    private LoadedDeparture(
            DepartureSummary summary,
            DepartureDefinition definition,
            byte[] storedRecord,
            boolean hasQuotas,
            Factory factory) {
        this.summary = summary;
        this.hasQuotas = hasQuotas;
        Itinerary stops = Itinerary.fromStops(definition.stops());
        itinerary =
                new Itinerary(stops.originSeconds(), factory.sharedCalls.computeIfAbsent(stops.calls(), key -> key));
        retireTime = definition.retireTime();
        hasCloseTime = definition.salesCloseTime() != null;
        hasRecord = storedRecord.length > 0 || V1Record.parse(summary.state()) != null;
        storedRecordHash = Hashing.komihash5_0().hashBytesToLong(storedRecord);
        DepartureRecord stored = storedRecord.length > 0
                ? DepartureRecord.decode(storedRecord)
                : DepartureRecord.convert(summary.state(), definition, factory.retireAfter, factory.hasher);
        record = stored.observeDefinition(definition, itinerary, factory.hasher)
                .shareValues(factory.sharedCalls, factory.sharedStations);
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

    /**
     * Returns whether it is neither withdrawn nor retired. A move, a delay or a reopening can add a booking to any such
     * departure, so every rule that prevents a second sale of a seat tests this, and not {@link #isOnSale}.
     */
    public boolean canGainBookings() {
        return switch (getState().status()) {
            case OPEN -> true;
            case CLOSED -> !getState().removedFromTimetable();
            case WITHDRAWN, RETIRED -> false;
        };
    }

    /** Returns whether customers would notice its withdrawal. A cancelled departure counts, because it can be reinstated. */
    public boolean isOnSale() {
        return summary.salesOpen()
                || (getState().cancellation().isWhole() && getState().status() == DepartureState.Status.OPEN);
    }

    public boolean hasCancellation() {
        return !getState().cancellation().isEmpty();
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

    /** Returns its import source without a suspension. */
    public String getSource() {
        return SuspensionMarker.removeFrom(getState().importSource());
    }

    /** Returns the state that it has after an import has closed its sales in order to replace it. */
    public DepartureState createSuspendedState(SuspensionMarker marker) {
        DepartureState state = getState();
        return new DepartureState(
                state.status() == DepartureState.Status.CLOSED ? state.status() : DepartureState.Status.WITHDRAWN,
                state.definitionHash(),
                state.origin(),
                marker.prependTo(getSource()),
                state.importedHash(),
                true,
                state.delayMinutes(),
                state.cancellation());
    }

    /** Returns its date, or all dates of its run if it is protected, and the dates before and after them. */
    public List<LocalDate> listAdjacentDates() {
        LocalDate date = getId().getServiceDate();
        return new DateRange(date, date.plusDays(isProtected() ? itinerary.countWholeDays() : 0))
                .addMargin(1)
                .listDates();
    }

    public String getFeedName() {
        return record.feedName();
    }

    public Itinerary getItinerary() {
        return itinerary;
    }

    public @Nullable Instant getRetireTime() {
        return retireTime;
    }

    public boolean hasCloseTime() {
        return hasCloseTime;
    }

    public boolean hasRecord() {
        return hasRecord;
    }

    public boolean hasStoredRecord(DepartureRecord other) {
        return storedRecordHash == Hashing.komihash5_0().hashBytesToLong(other.encode());
    }

    /** Returns its record, with what an operator has changed since the last import. */
    public DepartureRecord getRecord() {
        return record;
    }

    public boolean isCreatedByOperator() {
        return !hasRecord && getState().origin() == DepartureState.Origin.OPERATOR;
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

    public boolean hasQuotas() {
        return hasQuotas;
    }

    /** Returns whether it has bookings or manual changes, which a second departure of its train would lack. */
    public boolean isProtected() {
        return hasBookings() || !listManualChanges().isEmpty();
    }

    /** Returns what an operator has done to it, in words for a message. */
    public List<String> listManualChanges() {
        List<String> changes = new ArrayList<>(0);
        if (hasBlockedSeats()) {
            changes.add("blocked seats");
        }
        if (hasQuotas) {
            changes.add("quotas");
        }
        if (getState().status() == DepartureState.Status.CLOSED) {
            changes.add("closed sales");
        }
        if (hasCancellation()) {
            changes.add("a cancellation");
        }
        if (getState().delayMinutes() > 0) {
            changes.add("a delay");
        }
        if (isCreatedByOperator()
                || (hasRecord && record.owners().values().stream().anyMatch(Ownership::isManual))) {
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

    public boolean hasManualStops() {
        return record.getOwnership(Field.STOPS).isManual();
    }

    boolean isEditedByOperator() {
        return hasManualStops()
                || isRetired()
                || hasCancellation()
                || getState().status() == DepartureState.Status.CLOSED;
    }

    boolean isInLastEdition() {
        return hasRecord && (!getState().removedFromTimetable() || SuspensionMarker.find(getState()) != null);
    }

    boolean hasKeyOf(Train train) {
        return record.keys().contains(TrainHashes.hashKey(train));
    }

    boolean hasTripIdOf(Train train) {
        return record.tripHash() == TrainHashes.hashTripId(train.getTripId());
    }

    /** Release 0.1 did not normalize the numbers in its names, as a row does. */
    List<String> listNames() {
        String name = getId().getTrain();
        return hasRecord ? List.of(name) : List.of(name, TrainNumbers.toKey(name));
    }

    boolean hasNameOf(Train train) {
        return listNames().contains(train.getName());
    }

    /** Returns whether a row gives {@code train} a name other than its own, and other than at the last import. */
    boolean isContradictedByRowOf(Train train) {
        return train.getAssignedName() != null
                && !hasNameOf(train)
                && !train.getName().equals(record.assignedName());
    }

    boolean hasRecordedCallsOf(Train train) {
        return TrainHashes.hashCalls(record.calls())
                == TrainHashes.hashCalls(DepartureRecord.hashStations(train.getItinerary()));
    }

    /** Aligns the calls that the last import recorded, as the first itinerary, with those of {@code train}. */
    Alignment alignRecordedCalls(Train train) {
        return new Alignment(record.calls(), DepartureRecord.hashStations(train.getItinerary()));
    }

    /** Returns whether {@code train} has its date or an adjacent one, or is under way within {@link Timetable#NEARBY_SECONDS} of it. */
    boolean isNear(Train train) {
        return Math.abs(train.getDate().toEpochDay() - getId().getServiceDate().toEpochDay()) <= 1
                || (train.getItinerary().getStartSeconds()
                                <= record.latestStopTime().getEpochSecond() + Timetable.NEARBY_SECONDS
                        && itinerary.originSeconds() - Timetable.NEARBY_SECONDS
                                <= train.getItinerary().getEndSeconds());
    }

    /** Orders candidates for a message: those with a common section precede the others, each by their distance in time. */
    long estimateDistance(Train train) {
        long shiftSeconds = record.hasHadStationOf(train.getItinerary())
                ? new Alignment(itinerary, train.getItinerary()).getMaxShiftSeconds()
                : Alignment.UNRELATED;
        return shiftSeconds < Alignment.UNRELATED
                ? shiftSeconds
                : shiftSeconds
                        + Math.abs(
                                itinerary.originSeconds() - train.getItinerary().getStartSeconds());
    }

    @Override
    public String toString() {
        return "departure %s (%s%s)"
                .formatted(
                        getId(),
                        itinerary,
                        getFeedName().isEmpty() ? "" : ", imported with --feed-name " + getFeedName());
    }
}
