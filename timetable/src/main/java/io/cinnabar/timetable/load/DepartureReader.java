package io.cinnabar.timetable.load;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.client.named.DepartureLister;
import io.cinnabar.client.named.OperationSubmitter;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.Departure;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureFilter;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.LegRange;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Result;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.protocol.inventory.SeatMap;
import io.cinnabar.timetable.gtfs.DateRange;
import io.cinnabar.timetable.gtfs.Timetable;
import io.cinnabar.timetable.itinerary.Itinerary;
import io.cinnabar.timetable.match.LoadedDeparture;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the cluster's side of an import. */
final class DepartureReader {
    private final OperationSubmitter submitter;

    /** A definition, and the live bookings and blocked seats that refer to its indexes. */
    record Contents(
            DepartureDefinition definition, int definitionHash, ManifestReader manifest, List<Seat> blockedSeats) {
        /** Blocks. */
        List<Booking> readBookings() {
            List<Booking> bookings = manifest.listBookings();
            bookings.forEach(booking -> booking.lines()
                    .forEach(line -> requireHash(definition.id(), definitionHash, line.definitionHash())));
            return bookings;
        }
    }

    /** What a departure stores beside its definition and its summary. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Annotations(byte[] record, boolean hasQuotas) {}

    DepartureReader(OperationSubmitter submitter) {
        this.submitter = submitter;
    }

    List<DepartureSummary> listDepartures(DateRange dates) {
        return new DepartureLister(submitter)
                .listAll(new DepartureFilter(dates.first(), dates.last(), null))
                .join();
    }

    List<DepartureSummary> listAllDepartures() {
        return new DepartureLister(submitter).listAll(DepartureFilter.ALL).join();
    }

    /** Includes the dates that {@link NeighborHashes} needs for the departures of {@code dates}. */
    List<DepartureSummary> listWithNeighbors(DateRange dates) {
        return listDepartures(dates.addMargin(NeighborHashes.MARGIN_DAY_COUNT));
    }

    /** Reads the departures of the compared dates and the week before, and earlier ones that run at the imported times. */
    List<LoadedDeparture> readDepartures(Timetable timetable) {
        DateRange dates = new DateRange(
                timetable.comparedDates().first().minusWeeks(1),
                timetable.comparedDates().last());
        long startSeconds = timetable.trains().stream()
                .filter(train -> timetable.settings().dates().contains(train.getDate()))
                .mapToLong(train -> train.getItinerary().getStartSeconds() - Timetable.NEARBY_SECONDS)
                .min()
                .orElse(Long.MAX_VALUE);
        List<LoadedDeparture> departures = new ArrayList<>();
        LoadedDeparture.Factory factory =
                new LoadedDeparture.Factory(timetable.settings().retireAfter());
        Pipeline.run(
                listDepartures(new DateRange(dates.first().minusDays(Timetable.MAX_RUN_DAY_COUNT), dates.last()))
                        .stream()
                        .filter(summary -> dates.contains(summary.id().getServiceDate())
                                || getEndSeconds(summary) >= startSeconds),
                Pipeline.WINDOW / 2,
                summary -> readDefinition(summary)
                        .thenCombine(
                                readRecord(summary.id()).thenCombine(hasQuotas(summary.id()), Annotations::new),
                                Map::entry),
                (summary, result) -> result.getKey()
                        .ifPresent(definition -> departures.add(factory.createDeparture(
                                summary, definition, result.getValue().record, result.getValue().hasQuotas))));
        return departures;
    }

    private CompletableFuture<Boolean> hasQuotas(DepartureId id) {
        return submitter
                .submit(new Query.GetQuotas(id), null)
                .thenApply(result ->
                        result.isAccepted() && !result.getValue().quotas().isEmpty());
    }

    CompletableFuture<DepartureSummary> readSummary(DepartureId id) {
        return submitter.submit(new Query.GetSummaries(List.of(id)), null).thenApply(result -> {
            if (!result.isAccepted() || result.getValue().isEmpty()) {
                throw new ConcurrentChangeException(id);
            }
            return result.getValue().getFirst();
        });
    }

    /** Reads the record of a departure, or those of the feeds if {@code id} is null. */
    CompletableFuture<byte[]> readRecord(@Nullable DepartureId id) {
        return submitter.submit(new Query.GetImportRecord(id), null).thenApply(Result::getValue);
    }

    private static long getEndSeconds(DepartureSummary summary) {
        Instant arrivalTime = summary.arrivalTime();
        return arrivalTime != null
                ? arrivalTime.getEpochSecond()
                : Itinerary.fromStops(requireNonNull(summary.decodeRetiredDefinition())
                                .stops())
                        .getEndSeconds();
    }

    CompletableFuture<Contents> readContents(LoadedDeparture loaded) {
        return readContents(loaded, openManifest(loaded), loaded.hasBlockedSeats());
    }

    /** Includes a first booking or block since the listing. */
    CompletableFuture<Contents> readCurrentContents(LoadedDeparture loaded) {
        return readContents(loaded, ManifestReader.open(submitter, loaded.getId(), true), true);
    }

    CompletableFuture<DepartureDefinition> readCurrentDefinition(DepartureSummary summary) {
        return readDeparture(summary.id()).thenApply(result -> {
            if (!result.isAccepted()) {
                throw new ConcurrentChangeException(summary.id());
            }
            requireHash(
                    summary.id(),
                    summary.state().definitionHash(),
                    result.getValue().definitionHash());
            return result.getValue().definition();
        });
    }

    private CompletableFuture<Contents> readContents(
            LoadedDeparture loaded, CompletableFuture<ManifestReader> pendingManifest, boolean readsBlockedSeats) {
        int expectedHash = loaded.getState().definitionHash();
        return readCurrentDefinition(loaded.getSummary())
                .thenCombine(
                        pendingManifest,
                        (definition, manifest) -> new Contents(definition, expectedHash, manifest, List.of()))
                .thenCompose(contents ->
                        readsBlockedSeats ? addBlockedSeats(contents, expectedHash) : completedFuture(contents));
    }

    /** A seat map shows a blocked seat as booked if it is that too, so this reads the first and the last leg. */
    private CompletableFuture<Contents> addBlockedSeats(Contents contents, int expectedHash) {
        int lastStop = contents.definition().stops().size() - 1;
        DepartureId id = contents.definition().id();
        return readBlockedSeats(new LegRange(id, 0, 1), expectedHash)
                .thenCombine(
                        readBlockedSeats(new LegRange(id, lastStop - 1, lastStop), expectedHash),
                        (first, last) -> new Contents(
                                contents.definition(),
                                expectedHash,
                                contents.manifest(),
                                Stream.concat(first.stream(), last.stream())
                                        .distinct()
                                        .toList()));
    }

    private CompletableFuture<List<Seat>> readBlockedSeats(LegRange range, int expectedHash) {
        DepartureId id = range.departure();
        return submitter.submit(new Query.GetSeatMap(range), null).thenApply(result -> {
            if (!result.isAccepted()) {
                throw new ConcurrentChangeException(id);
            }
            requireHash(id, expectedHash, result.getValue().definitionHash());
            List<List<SeatMap.State>> coaches = result.getValue().coaches();
            return IntStream.range(0, coaches.size())
                    .boxed()
                    .flatMap(coachIndex -> IntStream.range(
                                    0, coaches.get(coachIndex).size())
                            .mapToObj(seatIndex -> new Seat(coachIndex, seatIndex)))
                    .filter(seat -> result.getValue().getState(seat) == SeatMap.State.BLOCKED)
                    .toList();
        });
    }

    CompletableFuture<ManifestReader> openManifest(LoadedDeparture loaded) {
        return ManifestReader.open(submitter, loaded.getId(), loaded.hasBookings());
    }

    /** Returns nothing for a departure that has reached its retire time since the listing. */
    CompletableFuture<Optional<DepartureDefinition>> readDefinition(DepartureSummary summary) {
        DepartureDefinition retiredDefinition = summary.decodeRetiredDefinition();
        if (retiredDefinition != null) {
            return completedFuture(Optional.of(retiredDefinition));
        }
        return readDeparture(summary.id()).thenApply(result -> {
            if (!result.isAccepted()) {
                return Optional.empty();
            }
            requireHash(
                    summary.id(),
                    summary.state().definitionHash(),
                    result.getValue().definitionHash());
            return Optional.of(result.getValue().definition());
        });
    }

    private CompletableFuture<Result<Departure>> readDeparture(DepartureId id) {
        return submitter.submit(new Query.GetDeparture(id), null);
    }

    private static void requireHash(DepartureId id, int expectedHash, int hash) {
        if (hash != expectedHash) {
            throw new ConcurrentChangeException(id);
        }
    }
}
