package io.cinnabar.timetable.load;

import static io.cinnabar.timetable.load.ImportHarness.CLOSE_WITHDRAWN;
import static io.cinnabar.timetable.load.ImportHarness.DEFAULTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.timetable.csv.InputException;
import io.cinnabar.timetable.csv.NumberDigits;
import io.cinnabar.timetable.load.Difference.Kind;
import io.cinnabar.timetable.load.LoadOptions.Policy;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Trips that run together are two departures only if their numbers are evidently different. A tilde is a space. */
class DecoratedNumberTests extends ImportTestBase {
    private static final String FULL_TRIP = "t %s A=8:00 B=8:30 C=9:00 D=9:30";
    private static final String SECTION = "u %1$s B=8:3%2$d C=9:0%2$d D=9:3%2$d";
    private static final LoadOptions FIRST_FEED = new LoadOptions("first", Policy.APPLY_FEED, Policy.STOP, false);
    private static final LoadOptions OTHER_FEED = new LoadOptions("other", Policy.APPLY_FEED, Policy.STOP, false);

    @Test
    void noDecorationMakesANumberDifferent() {
        Random random = new Random(1);
        for (int iteration = 0; iteration < 20_000; iteration++) {
            int number = generateNumber(random);
            String first = decorateNumber(number, random).replace('~', ' ');
            String second = decorateNumber(number, random).replace('~', ' ');
            assertThat(new NumberDigits(first).isEvidentlyDifferent(new NumberDigits(second)))
                    .as("%s differs from %s", first, second)
                    .isFalse();
        }
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void decoratedNumberNeverBecomesASecondDeparture(int seed) {
        Random random = new Random(seed * 7919L);
        int number = generateNumber(random);
        String first = FULL_TRIP.formatted(decorateNumber(number, random));
        String second = SECTION.formatted(decorateNumber(number, random), random.nextInt(2));
        try {
            assertThat(harness.readTimetable(first, second).listDepartures())
                    .as("%s and %s", first, second)
                    .hasSize(1);
        } catch (InputException e) {
            assertThat(e).hasMessageContainingAll("'t'", "'u'", "--train-names");
        }

        load(FIRST_FEED, first);
        assertThat(harness.buy(harness.listDepartures().getFirst().id(), "B", "C", 0))
                .isTrue();
        harness.importTrips(random.nextBoolean() ? OTHER_FEED : FIRST_FEED, second);
        assertThat(harness.listDepartures()).as("%s, then %s", first, second).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "RE1~4012, 4012",
        "RE~1~4012, RE~4012",
        "RE1~4012, RE11~4012",
        "1~4012, 4012",
        "RE14012, 4012",
        "RE114012, RE14012",
        "RE1~4012, RE1",
        "412/3, 413",
        "412/413, 413/414",
        "412, Ocean",
        "Ocean, Canadian",
        "1A05, 1A23"
    })
    void refusesNumbersThatAreNotEvidentlyDifferent(String first, String second) {
        for (int minute = 0; minute < 2; minute++) {
            String section = SECTION.formatted(second, minute);
            assertThatThrownBy(() -> load(FULL_TRIP.formatted(first), section)).hasMessageContainingAll("'t'", "'u'");
        }
        load(FIRST_FEED, FULL_TRIP.formatted(first));
        assertRefused(OTHER_FEED, Kind.AMBIGUOUS, SECTION.formatted(second, 1));
    }

    @ParameterizedTest
    @CsvSource({"-, -", "412, -"})
    void refusesAnUnnumberedTripOfAnotherRouteAMinuteApart(String first, String second) {
        harness.secondRouteTripId = "u";
        assertThatThrownBy(() -> load(FULL_TRIP.formatted(first), SECTION.formatted(second, 1) + " E=10:00"))
                .hasMessageContainingAll("'t'", "'u'");
    }

    @ParameterizedTest
    @CsvSource({
        "RE1~4012, RE1~4014, 0",
        "4012~(RE~1), 4014~(RE~1), 1",
        "RE1~4012, RE11~4014, 0",
        "RE14012, RE14014, 0",
        "4012, 14012, 0",
        "1A05, 1A23, 4",
        "Ocean, Canadian, 4"
    })
    void loadsDifferentTrainsAndTheirNextEdition(String first, String second, int minute) {
        String[] trips = {FULL_TRIP.formatted(first), SECTION.formatted(second, minute)};
        assertThat((minute == 0 ? loadAfterAccepting(DEFAULTS, trips) : load(trips)).createdCount())
                .isEqualTo(2);
        harness.listDepartures()
                .forEach(departure ->
                        assertThat(harness.buy(departure.id(), "B", "C", 0)).isTrue());
        assertThat(load(FULL_TRIP.formatted(first), SECTION.formatted(second, minute + 2))
                        .createdCount())
                .isZero();
    }

    @Test
    void refusesABookedTrainThatChangesItsCategoryAndTimesUntilItIsNamed() {
        load("t RJ~412 A=8:00 B=9:00");
        sell("RJ 412", "A", "B");
        String trip = "t EC~412 A=8:01 B=9:01";
        assertRefused(CLOSE_WITHDRAWN, Kind.AMBIGUOUS, trip);
        harness.trainNames = "trip_id,train\nt,RJ 412";
        load(trip);
        assertSold("RJ 412", "A", "B");
    }

    private static IntStream streamSeeds() {
        return IntStream.range(0, 60);
    }

    private static int generateNumber(Random random) {
        return random.nextInt(1, Math.powExact(10, random.nextInt(1, 6)));
    }

    private static String decorateNumber(int number, Random random) {
        StringBuilder digits = new StringBuilder("0".repeat(random.nextInt(3)) + number);
        if (digits.length() > 1 && random.nextInt(4) == 0) {
            digits.insert(random.nextInt(1, digits.length()), choose(random, "~", "-", "/", "\u200b"));
        }
        // ASCII, full-width, Arabic-Indic and Devanagari digits.
        int zero = choose(random, "0", "0", "\uff10", "\u0660", "\u0966").charAt(0);
        StringBuilder text = new StringBuilder();
        digits.chars().forEach(code -> text.appendCodePoint(Character.isDigit(code) ? zero + code - '0' : code));
        String name =
                choose(random, "%s", "%s", "(%s)", "[%s]", "#%s", "IC%s", "%sa").formatted(text);
        for (int count = random.nextInt(3); count > 0; count--) {
            String affix = choose(random, "RE", "Ocean", "RE%d", "S~%d", "(RB%d)", "%dX")
                    .formatted(random.nextInt(1, 100));
            String separator = choose(random, "~", "\u00a0", "-", "/", "_", ":", "~-~");
            name = random.nextBoolean() ? affix + separator + name : name + separator + affix;
        }
        return name;
    }

    private static String choose(Random random, String... values) {
        return values[random.nextInt(values.length)];
    }
}
