package io.cinnabar.timetable.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.client.named.NamedBooking;
import io.cinnabar.client.named.NamedLine;
import io.cinnabar.client.named.NamedStop;
import io.cinnabar.protocol.inventory.BookingStatus;
import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.Test;

class ManifestCsvTests {
    @Test
    void textNeverStartsAFormula() throws IOException {
        for (String text : List.of("=1+1", "+1", "-1", "@SUM(A1)", " \t=1", "'quoted")) {
            assertThat(export(text.getBytes(UTF_8)).getFirst().get("details")).isEqualTo("'" + text);
        }
        assertThat(export(new byte[0]).getFirst().get("from_name")).isEqualTo("'=Name");
    }

    @Test
    void otherTextIsUnchangedAndAppearsOncePerBooking() throws IOException {
        String text = "Zoë \"Z\", 1;\r\n=2";
        assertThat(export(text.getBytes(UTF_8)))
                .extracting(row -> row.get("details"))
                .containsExactly(text, "");
    }

    @Test
    void binaryDetailsAreBase64() throws IOException {
        CSVRecord row = export(new byte[] {0, -1, 2}).getFirst();
        assertThat(row.get("details")).isEmpty();
        assertThat(row.get("details_base64")).isEqualTo("AP8C");
    }

    private static List<CSVRecord> export(byte[] details) throws IOException {
        NamedStop stop = new NamedStop("A", "=Name", null);
        NamedLine line = new NamedLine(
                0,
                "10",
                LocalDate.of(2026, 1, 1),
                stop,
                stop,
                List.of(new NamedLine.BookedSeat("1", "1", "first"), new NamedLine.BookedSeat("1", "2", "first")));
        StringBuilder output = new StringBuilder();
        new ManifestCsv(output)
                .writeBooking(new NamedBooking(
                        "id", "R", BookingStatus.PURCHASED, 1, null, List.of(line), details, null, null, null));
        try (CSVParser parser = CSVParser.parse(
                output.substring(1), CSVFormat.RFC4180.builder().setHeader().get())) {
            return parser.getRecords();
        }
    }
}
