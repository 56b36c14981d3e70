package io.cinnabar.timetable.rollingstock;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cinnabar.protocol.inventory.Coach;
import io.cinnabar.timetable.csv.InputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RollingStockTests {
    private static final String DEFAULT_COMPOSITION = "*,1,first";

    @TempDir
    Path directory;

    @Test
    void expandsCountsRangesAndFurtherRows() throws IOException {
        RollingStock stock = load(
                "small,2,,2,\nnight,sleeper,Berths,,\"1A..2B, 09 - 10\"\nNight,sleeper,berths,1,X",
                "7,A,small\n7,B,NIGHT");
        assertThat(stock.getCoaches("7", "7"))
                .containsExactly(
                        Coach.createNumbered("A", "2", 2),
                        new Coach("B", "sleeper", Coach.Kind.BERTHS, List.of("1A", "1B", "2A", "2B", "09", "10", "X")));
    }

    @Test
    void prefersTheTrainThenItsNumberThenTheDefault() throws IOException {
        RollingStock stock = load("small,2,,2,", "7,A,small\n7-0800,B,small\n99,C,sleeper\n*,D,first");
        assertThat(stock.getCoaches("7-0800", "7")).extracting(Coach::label).containsExactly("B");
        assertThat(stock.getCoaches("007-0900", "007")).extracting(Coach::label).containsExactly("A");
        assertThat(stock.getCoaches("8", "8")).extracting(Coach::label).containsExactly("D");
        assertThatThrownBy(() -> load("small,2,,2,", "7,A,small").getCoaches("8", "8"))
                .hasMessageContaining("no row for train='8'");
        List<String> unusedTrains = new ArrayList<>();
        stock.reportUnusedCompositions(Set.of("007", "7-0800"), (_, train) -> unusedTrains.add(train));
        assertThat(unusedTrains).containsExactly("99");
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

    private RollingStock load(String layouts, String compositions) throws IOException {
        return RollingStock.load(
                Files.writeString(
                        directory.resolve("layouts.csv"), "layout,class,kind,seat_count,seat_labels\n" + layouts),
                Files.writeString(directory.resolve("compositions.csv"), "train,coach,layout\n" + compositions),
                UTF_8);
    }
}
