package io.cinnabar.benchmark.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.cinnabar.benchmark.SimulatedSales;
import io.cinnabar.benchmark.metrics.Counter;
import io.cinnabar.benchmark.verify.StateVerifier;
import io.cinnabar.benchmark.workload.PlannedCommand.Kind;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.protocol.inventory.Command;
import io.cinnabar.protocol.inventory.DepartureDefinition;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.Stop;
import java.time.Duration;
import java.time.LocalDate;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkloadTests {
    private static final WorkloadSettings STANDARD = WorkloadSettings.createStandard(1);

    @Test
    void standardTimetableHasFortyMillionSeatNights() {
        List<DepartureDefinition> timetable = GeneratedTimetable.generate(
                "T", GeneratedTimetable.chooseTrainCount(WorkloadSettings.STANDARD_STATE_BYTES), STANDARD);

        assertThat(timetable).hasSize(72_000);
        assertThat(timetable.stream()
                        .flatMap(departure -> departure.coaches().stream())
                        .mapToLong(coach -> coach.seatLabels().size())
                        .sum())
                .isBetween(40_000_000L, 40_500_000L);
    }

    @Test
    void producesTheStandardMixAndSizeWithoutRejections() {
        int commandCount = 100_000;
        Map<Kind, Double> shares = new EnumMap<>(Kind.class);
        ByteWriter encoded = new ByteWriter();
        try (SimulatedSales sales = new SimulatedSales(STANDARD)) {
            for (int count = 0; count < commandCount; count++) {
                PlannedCommand planned = sales.planCommand();
                shares.merge(planned.kind(), 1.0 / commandCount, Double::sum);
                planned.command().encode(encoded, 0, 0, 0);
                sales.complete(planned);
            }
            // With no request in flight, the occupancy model is exact.
            assertThat(sales.getOutcomes().getCount(Counter.CHANGED)).isEqualTo(commandCount);
        }
        Map.of(
                        Kind.NAMED_HOLD,
                        0.2,
                        Kind.BEST_AVAILABLE_HOLD,
                        0.2,
                        Kind.PURCHASE,
                        0.28,
                        Kind.RELEASE,
                        0.04,
                        Kind.CANCELLATION,
                        0.28)
                .forEach((kind, expected) ->
                        assertThat(shares.get(kind)).as("%s", kind).isCloseTo(expected, within(0.005)));
        assertThat(encoded.getLength() / commandCount).isBetween(95, 110);
    }

    @Test
    void hotTrainGetsItsShareAlthoughItSellsOut() {
        WorkloadSettings settings = new WorkloadSettings(
                1,
                48,
                0.99,
                0.1,
                0.5,
                Duration.ZERO,
                Duration.ofSeconds(70),
                WorkloadSettings.STANDARD_HOLD_DURATION,
                0,
                1);
        try (SimulatedSales sales = new SimulatedSales(settings)) {
            sales.runCommands(100_000);

            int hotCount = IntStream.range(0, 8)
                    .map(sales.getSeller()::getCommandCount)
                    .sum();
            assertThat(hotCount).isBetween(49_000, 51_000);
            assertThat(sales.getOutcomes().getCount(Counter.SOLD_OUT)).isPositive();
            assertThat(sales.getOutcomes().getCount(Counter.REJECTED)).isZero();
        }
    }

    @Test
    void sellsOnLongTrainsWithClosedStopsAndInterleavedClasses() {
        List<Stop> stops = IntStream.range(0, 100)
                .mapToObj(index -> new Stop("S" + index, "", null, null, index % 7 != 0, index % 5 != 4))
                .toList();
        List<Coach> coaches = IntStream.range(0, 5)
                .mapToObj(index -> Coach.createNumbered("C" + index, "class" + index % 2, 256))
                .toList();
        List<DepartureDefinition> timetable = IntStream.range(0, 10)
                .mapToObj(index ->
                        new DepartureDefinition(new DepartureId("T" + index, LocalDate.of(2100, 1, 1)), stops, coaches))
                .toList();
        try (SimulatedSales sales = new SimulatedSales(timetable, STANDARD)) {
            sales.runCommands(5000);
            new StateVerifier(sales.getWorkload(), sales::openLateSession).verifyState();

            assertThat(sales.getOutcomes().getCount(Counter.CHANGED)).isEqualTo(5000);
            assertThat(sales.getWorkload().getViolations().getMessages()).isEmpty();
        }
    }

    @Test
    void shardsDivideTheDeparturesAndTheLoad() {
        List<DepartureDefinition> timetable = GeneratedTimetable.generate("T", 20, STANDARD);
        List<Workload> shards = IntStream.range(0, 3)
                .mapToObj(index -> new Workload(
                        timetable,
                        new WorkloadSettings(
                                1,
                                48,
                                0.99,
                                0.1,
                                0.5,
                                Duration.ZERO,
                                Duration.ofSeconds(70),
                                WorkloadSettings.STANDARD_HOLD_DURATION,
                                index,
                                3),
                        1))
                .toList();

        assertThat(shards.stream()
                        .flatMap(shard -> shard.getDepartures().stream())
                        .map(DepartureDefinition::id))
                .containsExactlyInAnyOrderElementsOf(
                        timetable.stream().map(DepartureDefinition::id).toList());
        assertThat(shards.stream().mapToDouble(Workload::getLoadShare).sum()).isCloseTo(1, within(1e-9));
    }

    @Test
    void hotSetMovesEachPeriod() {
        WorkloadSettings settings = new WorkloadSettings(
                1,
                48,
                0.99,
                0.1,
                0,
                Duration.ofNanos(100),
                Duration.ofSeconds(70),
                WorkloadSettings.STANDARD_HOLD_DURATION,
                0,
                1);
        DepartureCatalog catalog = new DepartureCatalog(GeneratedTimetable.generate("T", 20, settings), settings);

        int first = catalog.drawRankedDeparture(new SplittableRandom(1), 0);
        assertThat(catalog.drawRankedDeparture(new SplittableRandom(1), 99)).isEqualTo(first);
        assertThat(catalog.drawRankedDeparture(new SplittableRandom(1), 100)).isNotEqualTo(first);
    }

    @Test
    void aliasTableDrawsInProportionToTheWeights() {
        double[] weights = {0.5, 0.25, 0.15, 0.1, 0};
        AliasTable table = new AliasTable(weights);
        SplittableRandom random = new SplittableRandom(1);
        double[] shares = new double[weights.length];
        for (int count = 0; count < 1_000_000; count++) {
            shares[table.drawIndex(random)] += 1e-6;
        }
        assertThat(shares).containsExactly(weights, within(0.002));
    }

    @Test
    void changedBytesCountALiveBookingWithItsDetailsAndSeatMatrix() {
        try (SimulatedSales sales = new SimulatedSales(new WorkloadSettings(
                1,
                48,
                0.99,
                0,
                0,
                Duration.ZERO,
                Duration.ofSeconds(70),
                WorkloadSettings.STANDARD_HOLD_DURATION,
                0,
                1))) {
            PlannedCommand planned = sales.runUntil(Kind.PURCHASE);
            LedgerSnapshot snapshot = new LedgerSnapshot(sales.getWorkload());
            assertThat(snapshot.measureChangedBytes()).isZero();

            sales.complete(planned);

            Command.Purchase purchase = (Command.Purchase) planned.command();
            DepartureDefinition definition = sales.getWorkload()
                    .getDepartures()
                    .get(sales.getWorkload().getLedger(0).getDeparture(planned.slot(), 0));
            int seatCount = definition.coaches().stream()
                    .mapToInt(coach -> coach.seatLabels().size())
                    .sum();
            int matrixBytes = Math.ceilDiv(seatCount * (definition.stops().size() - 1), Byte.SIZE);
            assertThat(snapshot.measureChangedBytes())
                    .isEqualTo(LedgerSnapshot.LINE_BYTES + purchase.details().length + matrixBytes);
            assertThat(new LedgerSnapshot(sales.getWorkload()).countBookings()).isEqualTo(snapshot.countBookings() + 1);
        }
    }

    @Test
    void changedBytesLeaveOutACancelledBooking() {
        try (SimulatedSales sales = new SimulatedSales(STANDARD)) {
            PlannedCommand cancellation = sales.runUntil(Kind.CANCELLATION);
            LedgerSnapshot snapshot = new LedgerSnapshot(sales.getWorkload());
            sales.complete(cancellation);
            assertThat(snapshot.measureChangedBytes()).isZero();
        }
    }
}
