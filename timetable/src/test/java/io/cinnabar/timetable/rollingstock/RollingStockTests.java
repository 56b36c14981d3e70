package io.cinnabar.timetable.rollingstock;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.timetable.csv.InputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollingStockTests {
    private static final String DEFAULT_COMPOSITION = "*,1,first";

    private static final LocalDate MONDAY = LocalDate.of(2026, 2, 16);

    @TempDir
    Path directory;

    @Test
    void expandsCountsRangesAndFurtherRows() throws IOException {
        RollingStock stock = load(
                "small,2,,2,\nnight,sleeper,Berths,,\"1A..2B, 09 - 10\"\nNight,sleeper,berths,1,X",
                "7,A,small\n7,B,NIGHT");
        assertThat(stock.getCoaches(List.of("7", "7"), MONDAY))
                .containsExactly(
                        Coach.createNumbered("A", "2", 2),
                        new Coach("B", "sleeper", Coach.Kind.BERTHS, List.of("1A", "1B", "2A", "2B", "09", "10", "X")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1月12日", "46034", "60", "1 to 12", "1..4 5A bis 9C", "12 Jan", "1..4 46034"})
    void refusesLabelsThatMayBeAMangledRange(String labels) {
        assertError("x,2,,," + labels, "7,A,x", "confirm the labels with seat_count");
    }

    @Test
    void acceptsUnusualLabelsWithTheirCount() throws IOException {
        assertThat(load("x,2,,3,1 W 2", "7,A,x")
                        .getCoaches(List.of("7"), MONDAY)
                        .getFirst()
                        .seatLabels())
                .containsExactly("1", "W", "2");
    }

    @Test
    void refusesAValueInAColumnWithoutAName() {
        assertThatThrownBy(() -> loadCompositions("train,coach,layout,,note\n7,A,first,2026-07-05,"))
                .hasMessageContaining("is not one of");
    }

    @Test
    void refusesWeekdaysWithoutADay() {
        assertThatThrownBy(() -> loadCompositions("train,coach,layout,weekdays\n7,A,first,\",\""))
                .hasMessageContaining("weekdays");
    }

    @Test
    void prefersTheTrainThenItsNumberThenTheDefault() throws IOException {
        RollingStock stock = load("small,2,,2,", "7,A,small\n7-0800,B,small\n99,C,sleeper\n*,D,first");
        assertThat(stock.getCoaches(List.of("7-0800", "7"), MONDAY))
                .extracting(Coach::label)
                .containsExactly("B");
        assertThat(stock.getCoaches(List.of("007-0900", "007"), MONDAY))
                .extracting(Coach::label)
                .containsExactly("A");
        assertThat(stock.getCoaches(List.of("8", "8"), MONDAY))
                .extracting(Coach::label)
                .containsExactly("D");
        assertThatThrownBy(() -> load("small,2,,2,", "7,A,small").getCoaches(List.of("8", "8"), MONDAY))
                .hasMessageContaining("no row for train='8'");
        stock.requireKnownTrains(Set.of("007", "7-0800", "99"), List.of(MONDAY));
        assertThatThrownBy(() -> stock.requireKnownTrains(Set.of("007", "7-0800"), List.of(MONDAY)))
                .hasMessageContaining("'99' is not in the feed");
    }

    @Test
    void selectsTheNarrowestPeriodThatContainsTheDate() throws IOException {
        RollingStock stock = loadCompositions("""
                train,coach,layout,Date,start_date,end_date,weekdays
                7,DAY,first,2026-02-17,,,
                7,ALWAYS,first,,,,
                7,WEEK,first,,20260217,20260221,
                7,WEEKEND,first,,,,Sat Sun
                8,DAY,first,2026-02-17,,,
                *,ANY,first,,,,""");
        assertThat(MONDAY.datesUntil(MONDAY.plusDays(7)).flatMap(date -> stock.getCoaches(List.of("7"), date).stream()))
                .extracting(Coach::label)
                .containsExactly("ALWAYS", "DAY", "WEEK", "WEEK", "WEEK", "WEEK", "WEEKEND");
        assertThat(stock.getCoaches(List.of("8"), MONDAY))
                .extracting(Coach::label)
                .containsExactly("ANY");
    }

    @Test
    void refusesPeriodsThatOverlapPartly() throws IOException {
        RollingStock stock = loadCompositions(
                "train,coach,layout,start_date,end_date\n7,A,first,20260201,20260220\n7,B,first,20260210,20260228");
        assertThatThrownBy(() -> stock.getCoaches(List.of("7"), MONDAY))
                .hasMessageContainingAll("line 3", "line 2 on 2026-02-16");
    }

    @Test
    void refusesUnknownColumnsExceptRemarks() throws IOException {
        assertThatThrownBy(() -> loadCompositions("train,coach,layout,valid_on\n7,A,first,2026-02-17"))
                .hasMessageContaining("line 2: column='valid_on' is not one of");
        assertThat(loadCompositions("train,coach,layout,Notes,#depot,unused\n7,A,first,new,North,")
                        .getCoaches(List.of("7"), MONDAY))
                .hasSize(1);
    }

    @Test
    void findsATrainUnderEverySpellingOfItsNumber() throws IOException {
        for (String number : List.of("4.8E+01", "４８", "48.0", "048")) {
            assertThat(load("small,2,,2,", number + ",A,small\n*,B,first").getCoaches(List.of("48"), MONDAY))
                    .extracting(Coach::label)
                    .containsExactly("A");
        }
    }

    @Test
    void normalizesCoachNumbersButNoOtherLabels() throws IOException {
        assertThat(load("small,2,,２,", "7,1.0,small\n7,1.2E+01,small\n7,３,small\n7,Ⅳ,small")
                        .getCoaches(List.of("7"), MONDAY))
                .extracting(Coach::label)
                .containsExactly("1", "12", "3", "Ⅳ");
    }

    @Test
    void errorsNameFileLineAndValue() {
        assertError("x,2,,,12-Jan", DEFAULT_COMPOSITION, "layouts.csv line 2: seat_labels='12-Jan'");
        assertError("x,2,,,1..3 2", DEFAULT_COMPOSITION, "layouts.csv line 2: seat_labels='1..3 2'");
        assertError("x,2,,,1..9999", DEFAULT_COMPOSITION, "more than 256 seats");
        assertError("x,2,,,5..1", DEFAULT_COMPOSITION, "seat_labels='5..1'");
        assertError("x,2,,4,1..3", DEFAULT_COMPOSITION, "layouts.csv line 2: seat_count='4'");
        assertError("x,2,,257,", DEFAULT_COMPOSITION, "seat_count='257'");
        assertError("x,2,,2,\nx,1,,,9", DEFAULT_COMPOSITION, "layouts.csv line 3: layout='x'");
        assertError("x,2,,2,", "7,A,y", "compositions.csv line 2: layout='y'");
        assertError("x,2,,2,", "7,A,x\n7,A,x", "compositions.csv line 3: coach='A'");
        assertError(
                "x,2,,2,",
                IntStream.range(0, 33).mapToObj(index -> "7," + index + ",x\n").collect(Collectors.joining()),
                "line 34: train='7'");
    }

    private void assertError(String layouts, String compositions, String expectedMessage) {
        assertThatThrownBy(() -> load(layouts, compositions))
                .isInstanceOf(InputException.class)
                .hasMessageContaining(expectedMessage);
    }

    private RollingStock loadCompositions(String content) throws IOException {
        return RollingStock.load(null, Files.writeString(directory.resolve("compositions.csv"), content), UTF_8);
    }

    private RollingStock load(String layouts, String compositions) throws IOException {
        return RollingStock.load(
                Files.writeString(
                        directory.resolve("layouts.csv"), "layout,class,kind,seat_count,seat_labels\n" + layouts),
                Files.writeString(directory.resolve("compositions.csv"), "train,coach,layout\n" + compositions),
                UTF_8);
    }
}
