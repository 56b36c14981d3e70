package io.cinnabar.timetable.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CsvFileTests {
    private static final List<String> EXPECTED_ROWS = List.of("café|48", "a,b|7");

    @Test
    void readsTheFormsThatSpreadsheetsWrite() {
        for (String text : List.of(
                "name,seat_count\ncafé,48\n\"a,b\",7",
                "\uFEFFname;seat_count\r\ncafé;48,0\r\na,b;7\r\n;\r\n",
                "name,seat_count\ncafe\u0301,4.8E+01\n\"a,b\",7E+00",
                "sep=;\nFleet \"2026;;\n\n;Seat Count;Name;\n;48;café;\n;7;a,b;\n",
                "name\tseat_count\tnote\rcafé\u00A0\t48\r\t\t\ra,b\t7\t\r",
                "\"name\", \"seat_count\"\ncafé , 48\nname,seat_count\n \"a,b\" , \"7\"\n")) {
            assertThat(readRows(text.getBytes(UTF_8), UTF_8)).as(text).isEqualTo(EXPECTED_ROWS);
        }
    }

    @Test
    void followsAByteOrderMarkAndNeverGuessesAnEncoding() {
        String text = "name,seat_count\ncafé,48\n\"a,b\",7";
        Charset windows = Charset.forName("windows-1252");
        assertThat(readRows(("\uFEFF" + text).getBytes(StandardCharsets.UTF_16LE), UTF_8))
                .isEqualTo(EXPECTED_ROWS);
        assertThat(readRows(text.getBytes(windows), windows)).isEqualTo(EXPECTED_ROWS);
        assertThatThrownBy(() -> readRows(text.getBytes(windows), UTF_8))
                .hasMessageStartingWith("test.csv line 2: name=")
                .hasMessageContaining("--encoding");
    }

    @Test
    void errorsCountTitlesEmptyLinesAndQuotedLineBreaks() {
        assertError("Title\nname,seat_count\n\n\"two\nlines\",1\nx,1.000\n", "test.csv line 6: seat_count='1.000'");
        assertError("name,seat_count\na,1\na,1,2\n", "test.csv line 3: value='2'");
        assertError("name,seat_count\na,1\n\"a,1\n", "test.csv line 3: EOF");
        assertError("name,seats\na,1\n", "test.csv line 1: header='name,seats' lacks the columns [seat_count]");
        assertError("name,seat_count,Name\n", "test.csv line 1: column='Name' appears twice");
        assertError("", "test.csv is empty");
    }

    @Test
    void stopsReadingAtTheRowLimit() {
        for (String start : List.of("", "name,seat_count\n", "name,seat_count\n\"")) {
            ByteArrayInputStream input = new ByteArrayInputStream((start + "x,".repeat(1 << 20)).getBytes(UTF_8));
            assertThatThrownBy(() -> CsvFile.read("test.csv", input, UTF_8, List.of("name"), _ -> {}))
                    .hasMessageContaining("longer than 65536");
            assertThat(input.available()).isGreaterThan(1 << 20);
        }
    }

    private static void assertError(String text, String expectedStart) {
        assertThatThrownBy(() -> readRows(text.getBytes(UTF_8), UTF_8))
                .isInstanceOf(InputException.class)
                .hasMessageStartingWith(expectedStart);
    }

    private static List<String> readRows(byte[] bytes, Charset encoding) {
        List<String> rows = new ArrayList<>();
        CsvFile.read(
                "test.csv",
                new ByteArrayInputStream(bytes),
                encoding,
                List.of("name", "seat_count"),
                row -> rows.add(row.getText("name") + "|" + row.requireInteger("seat_count", 1, 9999)));
        return rows;
    }
}
