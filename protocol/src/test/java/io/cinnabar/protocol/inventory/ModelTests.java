package io.cinnabar.protocol.inventory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.ByteReader;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ModelTests {
    private static final DepartureId DEPARTURE = new DepartureId("97-64", LocalDate.of(2026, 2, 16));
    private static final BookingId ID = new BookingId(-1, 2);
    private static final List<Stop> STOPS = List.of(new Stop("A", "A"), new Stop("B", ""));

    @Test
    void definitionRoundTripsWithAnySeatLabels() {
        SplittableRandom random = new SplittableRandom(1);
        List<Stop> stops = List.of(
                new Stop("MTRL", "Montréal", null, Instant.parse("2026-02-16T23:30:00Z"), true, false),
                new Stop("SLAM", "", null, null, false, false),
                new Stop("MTRL", "Montréal", Instant.EPOCH, Instant.parse("9999-01-01T00:00:00.001999Z"), false, true));
        for (int iteration = 0; iteration < 500; iteration++) {
            List<String> labels = IntStream.range(0, random.nextInt(1, 257))
                    .mapToObj(index -> (random.nextInt(9) == 0 ? "é0" : "")
                            + (index / 3 + 95)
                            + "AB".substring(random.nextInt(9) == 0 ? 2 : index % 3))
                    .distinct()
                    .toList();
            List<Coach> coaches = List.of(
                    new Coach("1", "Sleeper", Coach.Kind.BERTHS, labels),
                    new Coach("2", "Sleeper", Coach.Kind.BERTHS, labels),
                    new Coach("3", "Sleeper", Coach.Kind.SEATS, List.of("x", "09", "10", "99", "100", "y")));
            DepartureDefinition definition =
                    new DepartureDefinition(DEPARTURE, stops, coaches, Instant.ofEpochMilli(5), null);
            assertThat(DefinitionCodec.decode(new ByteReader(DefinitionCodec.encode(definition))))
                    .isEqualTo(definition);
        }
    }

    @Test
    void regularSeatLabelsTakeAFewBytes() {
        List<String> rows = IntStream.range(0, 256)
                .mapToObj(index -> (index / 4 + 1) + "" + "ABCD".charAt(index % 4))
                .toList();
        List<Coach> coaches = List.of(Coach.createNumbered("1", "F", 256), new Coach("2", "S", Coach.Kind.SEATS, rows));
        assertThat(DefinitionCodec.encode(new DepartureDefinition(DEPARTURE, STOPS, coaches)))
                .hasSizeLessThan(80);
    }

    @Test
    void referenceAndIdRoundTripAsText() {
        BookingReference.Key first = new BookingReference.Key(-5, -1);
        BookingReference.Key second = new BookingReference.Key(9, 2);
        BookingReference reference = new BookingReference(ID, List.of(second, first));
        assertThat(reference.keys()).containsExactly(first, second);
        assertThat(reference.toString()).matches("R[A-Za-z0-9_-]+");
        assertThat(BookingReference.parse(reference.toString())).isEqualTo(reference);
        assertThat(BookingId.parse(ID.toString())).isEqualTo(ID);
        assertInvalid(() -> BookingReference.parse(reference.toString().substring(0, 30)));
        assertInvalid(() -> BookingReference.parse(""));
        assertInvalid(() -> BookingId.parse("12"));
    }

    @Test
    void similarDeparturesHaveDistinctSegmentKeys() {
        assertThat(IntStream.range(0, 200_000)
                        .mapToLong(index -> new DepartureId(
                                        Integer.toString(index / 100), LocalDate.ofEpochDay(index % 100))
                                .getSegmentKey())
                        .distinct()
                        .count())
                .isEqualTo(200_000);
    }

    @Test
    void constructorsRefuseValuesBeyondLimits() {
        Coach coach = Coach.createNumbered("1", "S", 4);
        LineRequest line = new LineRequest.BestAvailable(DEPARTURE, 0, 1, 0, 1);
        assertInvalid(() -> new DepartureId("é".repeat(25), LocalDate.EPOCH));
        assertInvalid(() -> new DepartureId("", LocalDate.EPOCH));
        assertInvalid(() -> Coach.createNumbered("1", "S", 257));
        assertInvalid(() -> new Coach("1", "S", Coach.Kind.SEATS, List.of("1", "1")));
        assertInvalid(() -> new DepartureDefinition(DEPARTURE, Collections.nCopies(129, STOPS.get(0)), List.of(coach)));
        assertInvalid(() -> new DepartureDefinition(DEPARTURE, STOPS, List.of(coach, coach)));
        assertInvalid(() -> new DepartureDefinition(
                DEPARTURE,
                STOPS,
                IntStream.range(0, 33)
                        .mapToObj(index -> Coach.createNumbered("C" + index, "S", 1))
                        .toList()));
        assertInvalid(() -> new LegRange(DEPARTURE, 1, 1));
        assertInvalid(() -> new LineRequest.NamedSeats(DEPARTURE, 0, 1, List.of(new Seat(0, 0), new Seat(0, 0))));
        assertInvalid(() -> new Command.Hold(ID, List.of()));
        assertInvalid(() -> new Command.Hold(ID, Collections.nCopies(33, line)));
        assertInvalid(() -> new Command.Hold(ID, List.of(line), Limits.MAX_HOLD_MILLIS + 1));
        assertInvalid(() -> new Command.Hold(ID, List.of(line, new LineRequest.BestAvailable(DEPARTURE, 0, 1, 0, 64))));
        assertInvalid(() -> new Command.Hold(
                ID,
                IntStream.range(0, 9)
                        .<LineRequest>mapToObj(day -> new LineRequest.BestAvailable(
                                new DepartureId("1", LocalDate.ofEpochDay(day)), 0, 1, 0, 1))
                        .toList()));
        assertInvalid(() -> new Command.Buy(ID, List.of(line), new byte[Limits.MAX_DETAILS_BYTES + 1]));
    }

    private static void assertInvalid(Supplier<?> constructor) {
        assertThatThrownBy(constructor::get).isInstanceOf(IllegalArgumentException.class);
    }
}
