package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LineRequest;
import io.cinnabar.protocol.inventory.Query;
import io.cinnabar.protocol.inventory.Seat;
import io.cinnabar.verification.simulation.client.Attempt;
import io.cinnabar.verification.simulation.client.Workload;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Bookings of one seat, with random details of one size. */
final class DetailedSales {
    record Sale(BookingReference reference, byte[] details, List<LineRequest> lines) {
        Query.GetBooking createQuery() {
            return new Query.GetBooking(reference);
        }
    }

    private final Scenario scenario;
    private final int detailsBytes;
    private final List<Sale> sales = new ArrayList<>();
    private int purchaseCount;

    DetailedSales(Scenario scenario, int detailsBytes) {
        this.scenario = scenario;
        this.detailsBytes = detailsBytes;
    }

    /** Returns the sales that are not cancelled, oldest first. */
    List<Sale> listSales() {
        return List.copyOf(sales);
    }

    long getLiveBytes() {
        return (long) sales.size() * detailsBytes;
    }

    void buySeats(int seatCount) {
        for (int index = 0; index < seatCount; index++) {
            DepartureId departure = Workload.createDepartureId("D" + purchaseCount / Workload.SEATS_PER_COACH);
            int seatIndex = purchaseCount++ % Workload.SEATS_PER_COACH;
            if (seatIndex == 0) {
                scenario.execute(scenario.getLeader(), Workload.createLoadCommand(departure));
            }
            sales.add(buyLines(List.of(new LineRequest.NamedSeats(departure, 0, 1, List.of(new Seat(0, seatIndex))))));
            scenario.runMillis(10); // Keeps the slowest follower within the tail of the leader.
        }
    }

    /** Cancels a sale and sells its seat again, so that the state keeps its size. */
    void replaceRandomSale() {
        int index = scenario.context.random().nextInt(sales.size());
        scenario.execute(
                        scenario.getLeader(),
                        new Command.Cancel(sales.get(index).reference()))
                .getValue();
        sales.set(index, buyLines(sales.get(index).lines()));
    }

    private Sale buyLines(List<LineRequest> lines) {
        byte[] details = new byte[detailsBytes];
        scenario.context.random().nextBytes(details);
        Command.Buy purchase = new Command.Buy(scenario.createBookingId(), lines, details);
        return new Sale(
                scenario.execute(scenario.getLeader(), purchase).getValue().reference(), details, lines);
    }

    /** Cancels the sales whose index in {@link #listSales} passes {@code indexFilter}. */
    void cancelSales(IntPredicate indexFilter) {
        for (Sale sale : IntStream.range(0, sales.size())
                .filter(indexFilter)
                .mapToObj(sales::get)
                .toList()) {
            scenario.execute(scenario.getLeader(), new Command.Cancel(sale.reference()))
                    .getValue();
            sales.remove(sale);
        }
    }

    /** Checks that {@code machine} answers the first read of each sale with its details. */
    void checkDetails(SimulatedMachine machine) {
        scenario.checkProgress();
        for (Sale sale : sales) {
            Attempt read = sendRead(machine, sale);
            scenario.waitUntil(read::isAnswered);
            assertThat(read.hasResults()).isTrue();
            assertThat(read.decodeResult(0, sale.createQuery()).getValue().details())
                    .isEqualTo(sale.details());
        }
    }

    Attempt sendRead(SimulatedMachine machine, Sale sale) {
        return Attempt.sendReads(scenario.context, machine, List.of(sale.createQuery()));
    }
}
