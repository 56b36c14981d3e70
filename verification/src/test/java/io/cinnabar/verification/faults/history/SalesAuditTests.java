package io.cinnabar.verification.faults.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.BookedLine;
import io.cinnabar.protocol.inventory.Booking;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.verification.faults.history.Sale.Outcome;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SalesAuditTests {
    private static final DepartureId DEPARTURE = new DepartureId("1", LocalDate.of(2030, 1, 1));
    private static final Seat SEAT = new Seat(0, 0);
    private static final byte[] DETAILS = {1};

    @Test
    void acceptsEitherFateOfUnknownOutcome() {
        assertThat(auditSales(List.of(Outcome.UNKNOWN, Outcome.REJECTED), 0)).isEmpty();
        assertThat(auditSales(List.of(Outcome.UNKNOWN, Outcome.ACKNOWLEDGED), 1))
                .isEmpty();
        assertThat(auditSales(List.of(Outcome.UNKNOWN, Outcome.NOT_APPLIED))).isEmpty();
    }

    @Test
    void rejectsLostAcknowledgement() {
        assertThat(auditSales(List.of(Outcome.ACKNOWLEDGED))).containsExactly(Promise.ACKNOWLEDGED_SALE_EXISTS);
    }

    @Test
    void rejectsDoubleSale() {
        assertThat(auditSales(List.of(Outcome.UNKNOWN, Outcome.ACKNOWLEDGED), 0, 1))
                .containsExactly(Promise.NO_DOUBLE_SALE);
        assertThat(auditSales(List.of(Outcome.ACKNOWLEDGED, Outcome.ACKNOWLEDGED), 1))
                .contains(Promise.NO_DOUBLE_SALE);
    }

    @Test
    void rejectsBookingThatWasNotAppliedOrNeverSent() {
        assertThat(auditSales(List.of(Outcome.NOT_APPLIED), 0)).containsExactly(Promise.NOT_APPLIED_IS_ABSENT);
        assertThat(auditSales(List.of(Outcome.REJECTED), 0)).containsExactly(Promise.NOT_APPLIED_IS_ABSENT);
        assertThat(auditSales(List.of(), 0)).containsExactly(Promise.NOT_APPLIED_IS_ABSENT);
    }

    @Test
    void rejectsRejectionOfFreeSeat() {
        assertThat(auditSales(List.of(Outcome.REJECTED))).containsExactly(Promise.REJECTION_HAS_CAUSE);
    }

    @Test
    void rejectsBookingOnOnlyOneDeparture() {
        assertThat(auditManifests(List.of(Outcome.UNKNOWN), List.of(List.of(createBooking(0, DETAILS)), List.of())))
                .containsExactly(Promise.BOOKING_IS_ATOMIC);
    }

    @Test
    void rejectsChangedDetails() {
        assertThat(auditManifests(List.of(Outcome.ACKNOWLEDGED), List.of(List.of(createBooking(0, new byte[] {2})))))
                .containsExactly(Promise.ACKNOWLEDGED_SALE_EXISTS);
    }

    /** All sales are for one seat, and the manifest has those with {@code bookedIndexes}. */
    private static List<Promise> auditSales(List<Outcome> outcomes, int... bookedIndexes) {
        return auditManifests(
                outcomes,
                List.of(IntStream.of(bookedIndexes)
                        .mapToObj(index -> createBooking(index, DETAILS))
                        .toList()));
    }

    private static List<Promise> auditManifests(List<Outcome> outcomes, List<List<Booking>> manifests) {
        List<Sale> sales = IntStream.range(0, outcomes.size())
                .mapToObj(index ->
                        new Sale(new BookingId(0, index), SEAT, 0, Arrays.hashCode(DETAILS), outcomes.get(index)))
                .toList();
        Findings findings = new Findings();
        SalesAudit.checkManifests(sales, manifests, "test", findings);
        return findings.getViolations().stream()
                .map(Findings.Violation::promise)
                .toList();
    }

    private static Booking createBooking(int index, byte[] details) {
        return new Booking(
                new BookingReference(new BookingId(0, index), DEPARTURE),
                BookingStatus.PURCHASED,
                1,
                0,
                List.of(new BookedLine(0, DEPARTURE, 0, 1, List.of(SEAT), 0)),
                details,
                io.cinnabar.protocol.inventory.Sale.UNKNOWN,
                List.of());
    }
}
