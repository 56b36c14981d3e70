package io.cinnabar.client.named;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.Departure;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.DepartureSummary;
import io.cinnabar.protocol.inventory.Limits;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Quota;
import io.cinnabar.protocol.inventory.TaggedDeparture;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A departure as an operator's plan sees it. Its further reads fail with {@link UnresolvedNameException} and
 * {@code DEFINITION_CHANGED} once the definition is replaced.
 */
record DepartureView(
        OperationSubmitter submitter, TaggedDeparture tagged, DepartureSummary summary, NameResolver resolver) {
    /** Bounds the memory of a plan. */
    static final int MAX_BOOKING_COUNT = 32_768;

    /** A booking can have 32 lines, and a report names each twice. */
    private static final int MAX_LINE_COUNT = 2 * MAX_BOOKING_COUNT;

    /** Fails with {@link UnresolvedNameException} if the departure does not exist. */
    static CompletableFuture<DepartureView> read(OperationSubmitter submitter, DepartureId id) {
        return submitter
                .submit(new Query.GetTaggedDeparture(id), null)
                .thenCombine(submitter.submit(new Query.GetSummaries(List.of(id)), null), (result, summaries) -> {
                    if (!result.isAccepted()) {
                        throw new UnresolvedNameException(Definitions.describeAbsence(id));
                    }
                    Departure departure = result.getValue().departure();
                    List<DepartureSummary> rows = summaries.getValue();
                    requireCurrent(
                            !rows.isEmpty() && rows.get(0).state().definitionHash() == departure.definitionHash());
                    return new DepartureView(
                            submitter,
                            result.getValue(),
                            rows.get(0),
                            new NameResolver(departure, departure.definition().coaches(), new StopTexts()));
                });
    }

    DepartureDefinition getDefinition() {
        return tagged.departure().definition();
    }

    List<NamedLine> describeLines(List<BookedLine> lines) {
        return lines.stream().map(resolver::describeLine).toList();
    }

    CompletableFuture<List<Booking>> readBookings() {
        return readBookings(null, new ArrayList<>());
    }

    CompletableFuture<List<Quota.Usage>> readQuotas() {
        return submitter.submit(new Query.GetQuotas(summary.id()), null).thenApply(result -> {
            requireCurrent(result.isAccepted() && result.getValue().definitionHash() == resolver.getHash());
            return result.getValue().quotas();
        });
    }

    private CompletableFuture<List<Booking>> readBookings(@Nullable BookingId cursor, List<Booking> bookings) {
        return submitter
                .submit(new Query.GetManifest(summary.id(), cursor, Limits.MAX_MANIFEST_PAGE_BOOKINGS, false), null)
                .thenCompose(result -> {
                    requireCurrent(result.isAccepted()
                            && result.getValue().bookings().stream()
                                    .allMatch(
                                            booking -> booking.lines().get(0).definitionHash() == resolver.getHash()));
                    bookings.addAll(result.getValue().bookings());
                    if (bookings.size() > MAX_BOOKING_COUNT
                            || bookings.stream()
                                            .mapToInt(booking -> booking.lines().size())
                                            .sum()
                                    > MAX_LINE_COUNT) {
                        throw new IllegalArgumentException(
                                "departure=%s has more than maxBookingCount=%d or maxLineCount=%d"
                                        .formatted(summary.id(), MAX_BOOKING_COUNT, MAX_LINE_COUNT));
                    }
                    BookingId nextCursor = result.getValue().nextCursor();
                    return nextCursor == null ? completedFuture(bookings) : readBookings(nextCursor, bookings);
                });
    }

    private static void requireCurrent(boolean isCurrent) {
        if (!isCurrent) {
            throw new UnresolvedNameException(NamedRejection.DEFINITION_CHANGED);
        }
    }
}
