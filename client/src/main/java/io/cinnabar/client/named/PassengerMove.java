package io.cinnabar.client.named;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.client.named.ReaccommodationReport.Moved;
import io.cinnabar.client.named.ReaccommodationReport.Unplaced;
import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Rejection.Cause;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * One run that moves bookings to other departures, each by a command that checks its version. The inventory alone says
 * what remains to do, so a repeated or concurrent run moves no booking twice.
 */
final class PassengerMove {
    private static final int BATCH_SIZE = 128;

    private static final Set<Cause> CONCURRENT_CHANGES = Set.of(
            Cause.VERSION_MISMATCH,
            Cause.STALE_REFERENCE,
            Cause.BOOKING_NOT_FOUND,
            Cause.LINE_NOT_FOUND,
            Cause.DEFINITION_CHANGED);

    /** A booking with the lines to move, and the causes of its rejections so far. */
    private record Candidate(Booking booking, List<BookedLine> lines, List<Cause> causes) {
        int countSeats() {
            return lines.stream().mapToInt(BookedLine::countTickets).sum();
        }

        boolean hasChanged() {
            return !causes.isEmpty() && CONCURRENT_CHANGES.contains(causes.get(causes.size() - 1));
        }
    }

    private final OperationSubmitter submitter;
    private final DepartureId sourceId;
    private final List<DepartureId> targetIds;
    private final Set<BookingId> selectedIds;
    private final boolean isDryRun;

    // The stages of a run follow one another, and only they change these.
    private final List<Moved> moved = new ArrayList<>();
    private final Set<BookingId> movedIds = new HashSet<>();
    private boolean hasSubmitted;

    /** With no {@code selectedIds}, it moves the disrupted lines. */
    PassengerMove(
            OperationSubmitter submitter,
            DepartureId sourceId,
            List<DepartureId> targetIds,
            Set<BookingId> selectedIds,
            boolean isDryRun) {
        this.submitter = submitter;
        this.sourceId = sourceId;
        this.targetIds = targetIds;
        this.selectedIds = selectedIds;
        this.isDryRun = isDryRun;
    }

    /** Returns whether a booking may have moved. */
    boolean hasSubmitted() {
        return hasSubmitted;
    }

    /** Tries each remaining booking. Unless it {@code isLast}, a concurrent change is rejected with {@code DEFINITION_CHANGED}. */
    CompletableFuture<NamedResult<ReaccommodationReport>> runPass(boolean isLast) {
        CompletableFuture<List<MoveTarget>> targets = Futures.collectAll(targetIds.stream()
                .map(id -> MoveTarget.read(submitter, id, isDryRun))
                .toList());
        return DepartureView.read(submitter, sourceId)
                .thenCompose(source -> source.readBookings()
                        .thenCompose(bookings -> targets.thenCompose(found -> {
                            CompletableFuture<List<Candidate>> remaining = completedFuture(selectCandidates(bookings));
                            for (MoveTarget target : found) {
                                remaining = remaining.thenCompose(candidates -> placeAll(source, target, candidates));
                            }
                            return remaining.thenApply(candidates -> !isLast
                                            && candidates.stream().anyMatch(Candidate::hasChanged)
                                    ? NamedResult.<ReaccommodationReport>reject(NamedRejection.DEFINITION_CHANGED)
                                    : NamedResult.accept(createReport(source, bookings, candidates)));
                        })));
    }

    /** Larger parties come first, while adjacent seats are still free. */
    private List<Candidate> selectCandidates(List<Booking> bookings) {
        List<Candidate> candidates = new ArrayList<>();
        for (Booking booking : bookings) {
            List<BookedLine> lines = booking.lines().stream()
                    .filter(line -> selectedIds.isEmpty()
                            ? booking.disruptedLineNumbers().contains(line.lineNumber())
                            : selectedIds.contains(booking.reference().id()))
                    .toList();
            if (!lines.isEmpty()) {
                candidates.add(new Candidate(
                        booking,
                        lines,
                        new ArrayList<>(
                                booking.status() == BookingStatus.HELD ? List.of(Cause.NOT_PURCHASED) : List.of())));
            }
        }
        candidates.sort(Comparator.comparingInt(Candidate::countSeats).reversed());
        return candidates;
    }

    /** Returns the candidates that {@code target} has not taken. */
    private CompletableFuture<List<Candidate>> placeAll(
            DepartureView source, MoveTarget target, List<Candidate> candidates) {
        List<Candidate> eligible = candidates.stream()
                .filter(candidate -> candidate.booking.status() == BookingStatus.PURCHASED && !candidate.hasChanged())
                .toList();
        CompletableFuture<?> batches = completedFuture(true);
        for (int index = 0; index < eligible.size(); index += BATCH_SIZE) {
            List<Candidate> batch = eligible.subList(index, Math.min(index + BATCH_SIZE, eligible.size()));
            batches = batches.thenCompose(unused -> placeBatch(source, target, batch));
        }
        return batches.thenApply(unused -> candidates.stream()
                .filter(candidate -> !candidate.causes.isEmpty())
                .toList());
    }

    private CompletableFuture<Void> placeBatch(DepartureView source, MoveTarget target, List<Candidate> batch) {
        hasSubmitted = !isDryRun;
        return Futures.collectAll(batch.stream()
                        .map(candidate -> target.placeBooking(source, candidate.booking, candidate.lines))
                        .toList())
                .thenAccept(results -> IntStream.range(0, batch.size())
                        .forEach(index -> recordResult(source, batch.get(index), results.get(index))));
    }

    /** A candidate that was tried and has no causes has moved. */
    private void recordResult(DepartureView source, Candidate candidate, NamedResult<MoveTarget.Placement> result) {
        if (result.rejection() != null) {
            candidate.causes.add(result.rejection().cause());
            return;
        }
        candidate.causes.clear();
        BookingReference reference = result.requireValue().reference();
        movedIds.add(reference.id());
        moved.add(new Moved(
                reference.id().toString(),
                reference.toString(),
                candidate.booking.reference().keys().size() > 1
                        || candidate.lines.size() < candidate.booking.lines().size(),
                source.describeLines(candidate.lines),
                result.requireValue().lines()));
    }

    private ReaccommodationReport createReport(
            DepartureView source, List<Booking> bookings, List<Candidate> remaining) {
        List<Unplaced> unplaced = new ArrayList<>();
        for (Candidate candidate : remaining) {
            BookingReference reference = candidate.booking.reference();
            unplaced.add(new Unplaced(
                    reference.id().toString(),
                    reference.toString(),
                    source.describeLines(candidate.lines),
                    List.copyOf(candidate.causes)));
        }
        Set<BookingId> absentIds = new TreeSet<>(selectedIds);
        absentIds.removeAll(movedIds);
        bookings.forEach(booking -> absentIds.remove(booking.reference().id()));
        absentIds.forEach(id -> unplaced.add(new Unplaced(
                id.toString(),
                new BookingReference(id, sourceId).toString(),
                List.of(),
                List.of(Cause.BOOKING_NOT_FOUND))));
        return new ReaccommodationReport(!isDryRun, List.copyOf(moved), unplaced);
    }
}
