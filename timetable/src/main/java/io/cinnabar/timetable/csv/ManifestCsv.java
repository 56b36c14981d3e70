package io.cinnabar.timetable.csv;

import io.cinnabar.client.named.NamedBooking;
import io.cinnabar.client.named.NamedLine;
import java.io.IOException;
import java.util.Base64;
import java.util.Collections;
import java.util.Objects;
import java.util.Optional;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.QuoteMode;

/** Writes a manifest with one row per seat or ticket without one, in a form that a spreadsheet opens without running any cell as a formula. */
public final class ManifestCsv {
    private static final String FORMULA_START_CHARACTERS = "=+-@\uFF1D\uFF0B\uFF0D\uFF20";

    private final CSVPrinter printer;

    /** Writes the header, after a byte order mark without which Excel misreads UTF-8. */
    public ManifestCsv(Appendable output) throws IOException {
        // Quoting everything keeps a value in one cell for a spreadsheet that splits at semicolons too.
        printer = new CSVPrinter(
                output.append('\uFEFF'),
                CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.ALL).get());
        printer.printRecord(
                "booking_id",
                "reference",
                "status",
                "version",
                "line",
                "train",
                "date",
                "from",
                "from_name",
                "to",
                "to_name",
                "coach",
                "seat",
                "class",
                "details",
                "details_base64",
                "sale_time",
                "seller",
                "quota");
    }

    /** Writes the details only in the booking's first row: as text if they are text, otherwise as Base64. */
    public void writeBooking(NamedBooking booking) throws IOException {
        Optional<String> text = booking.decodeDetails();
        String details = text.map(ManifestCsv::escapeFormula).orElse("");
        String encodedDetails =
                text.isPresent() ? "" : escapeFormula(Base64.getEncoder().encodeToString(booking.details()));
        for (NamedLine line : booking.lines()) {
            for (NamedLine.BookedSeat seat : line.seats().isEmpty()
                    ? Collections.nCopies(line.countTickets(), new NamedLine.BookedSeat("", "", ""))
                    : line.seats()) {
                printer.printRecord(
                        booking.id(),
                        booking.reference(),
                        booking.status(),
                        booking.version(),
                        line.lineNumber(),
                        escapeFormula(line.train()),
                        line.date(),
                        escapeFormula(line.from().code()),
                        escapeFormula(line.from().name()),
                        escapeFormula(line.to().code()),
                        escapeFormula(line.to().name()),
                        escapeFormula(seat.coach()),
                        escapeFormula(seat.seat()),
                        escapeFormula(seat.travelClass()),
                        details,
                        encodedDetails,
                        Objects.toString(booking.saleTime(), ""),
                        Objects.toString(booking.seller(), ""),
                        escapeFormula(Objects.toString(line.quota(), "")));
                details = "";
                encodedDetails = "";
            }
        }
    }

    /** Also escapes a leading apostrophe, so that removing one always restores the text. */
    private static String escapeFormula(String text) {
        String stripped = CsvRow.stripSpaces(text);
        boolean isFormula = !stripped.isEmpty() && FORMULA_START_CHARACTERS.indexOf(stripped.charAt(0)) >= 0;
        return isFormula || text.startsWith("'") ? "'" + text : text;
    }
}
