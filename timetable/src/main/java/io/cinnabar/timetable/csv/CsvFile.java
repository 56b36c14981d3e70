package io.cinnabar.timetable.csv;

import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;

/**
 * Streams the rows of a CSV file as programs and spreadsheets write it: separated by commas, semicolons, tabs or bars,
 * with or without a byte order mark, titles above the header, and empty rows. Columns are selected by name, ignoring
 * case, spaces, hyphens and underscores.
 */
public final class CsvFile {
    public static final int MAX_ROW_CHARACTERS = 64 * 1024;

    private static final int MAX_LINES_ABOVE_HEADER = 20;
    private static final String DELIMITERS = ",;\t|";

    private final String fileName;
    private final List<String> requiredColumns;

    private CsvFile(String fileName, List<String> requiredColumns) {
        this.fileName = fileName;
        this.requiredColumns = requiredColumns;
    }

    /**
     * Passes each row to {@code consumer}, and closes {@code input}. A byte order mark overrides {@code encoding}.
     *
     * @throws InputException if the file is malformed, or no line near its start has all {@code requiredColumns}
     */
    public static void read(
            String fileName,
            InputStream input,
            Charset encoding,
            List<String> requiredColumns,
            Consumer<CsvRow> consumer) {
        try (BOMInputStream bytes = BOMInputStream.builder()
                .setInputStream(input)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get()) {
            Charset charset = bytes.hasBOM() ? Charset.forName(bytes.getBOMCharsetName()) : encoding;
            new CsvFile(fileName, requiredColumns)
                    .readRows(new BufferedReader(new InputStreamReader(bytes, charset)), consumer);
        } catch (IOException e) {
            throw new InputException("%s cannot be read: %s".formatted(fileName, e.getMessage()));
        }
    }

    /** Opens an operator's file for {@link #read}. */
    public static InputStream open(Path file) {
        try {
            return Files.newInputStream(file);
        } catch (IOException e) {
            throw new InputException(
                    "%s cannot be opened: %s".formatted(file, e.getClass().getSimpleName()));
        }
    }

    private void readRows(BufferedReader reader, Consumer<CsvRow> consumer) throws IOException {
        Header header = readHeader(reader);
        RowLimitedReader limitedReader = new RowLimitedReader(reader);
        try (CSVParser parser = CSVParser.parse(limitedReader, createFormat(header.delimiter()))) {
            Iterator<CSVRecord> records = parser.iterator();
            while (true) {
                Location location = new Location(fileName, header.lineNumber() + parser.getCurrentLineNumber() + 1);
                try {
                    if (!records.hasNext()) {
                        return;
                    }
                } catch (UncheckedIOException e) {
                    // The parser's own line numbers do not count the header.
                    throw location.createError(String.valueOf(e.getMessage())
                            .replaceAll("^[\\w.]+Exception: |\\(startline \\d+\\) | at line.*", "")
                            .replace("encapsulated token", "quoted value"));
                }
                limitedReader.startRow();
                CSVRecord record = records.next();
                if (isDataRow(record, header, location)) {
                    consumer.accept(new CsvRow(location, header.columns(), record));
                }
            }
        }
    }

    /** Consumes the input up to the end of the first line that has the required columns. */
    private Header readHeader(BufferedReader reader) throws IOException {
        char[] buffer = new char[MAX_ROW_CHARACTERS];
        reader.mark(buffer.length);
        String start = new String(buffer, 0, IOUtils.read(reader, buffer));
        reader.reset();
        Matcher lines = Pattern.compile("([^\r\n]*+)(?:\r\n?|\n|\\z)").matcher(start);
        InputException closestError =
                new InputException("%s is empty; expected the columns %s".formatted(fileName, requiredColumns));
        int fewestMissingCount = Integer.MAX_VALUE;
        List<String> earlierLines = new ArrayList<>();
        for (int lineNumber = 1; lineNumber <= MAX_LINES_ABOVE_HEADER + 1 && lines.find(); lineNumber++) {
            Location location = new Location(fileName, lineNumber);
            if (lines.end(1) == buffer.length) {
                throw location.createError(RowLimitedReader.LIMIT_MESSAGE);
            }
            String line = lines.group(1);
            for (char delimiter : line.isBlank() ? new char[0] : DELIMITERS.toCharArray()) {
                Columns columns = splitHeader(line, delimiter);
                List<String> missing = requiredColumns.stream()
                        .filter(column -> columns.findIndex(column) < 0)
                        .toList();
                if (missing.isEmpty()) {
                    IOUtils.skipFully(reader, lines.end());
                    columns.requireDistinct(location);
                    Header header = new Header(lineNumber, delimiter, columns);
                    requireNoRowAbove(earlierLines, header);
                    return header;
                }
                if (missing.size() < fewestMissingCount) {
                    fewestMissingCount = missing.size();
                    closestError = location.createError(
                            "header",
                            line,
                            "lacks the columns " + missing
                                    + (line.contains("\"") ? ", or has an unclosed quote or a line break" : ""));
                }
            }
            earlierLines.add(line);
        }
        throw closestError;
    }

    /** Returns the cells of {@code line} up to its last value, or none if it is a title with an unbalanced quote. */
    private static Columns splitHeader(String line, char delimiter) {
        try (CSVParser parser = CSVParser.parse(line, createFormat(delimiter))) {
            List<String> cells =
                    new ArrayList<>(parser.stream().flatMap(CSVRecord::stream).toList());
            while (!cells.isEmpty() && cells.getLast().isEmpty()) {
                cells.removeLast();
            }
            return new Columns(cells);
        } catch (IOException | UncheckedIOException e) {
            return new Columns(List.of());
        }
    }

    /** Sorting a file moves rows above its header. With one required column, a row cannot be told from a title. */
    private void requireNoRowAbove(List<String> earlierLines, Header header) {
        for (int index = 0; index < earlierLines.size() && requiredColumns.size() > 1; index++) {
            List<String> cells =
                    splitHeader(earlierLines.get(index), header.delimiter()).getNames();
            if (requiredColumns.stream()
                    .map(header.columns()::findIndex)
                    .allMatch(columnIndex -> columnIndex < cells.size()
                            && !cells.get(columnIndex).isEmpty())) {
                throw new Location(fileName, index + 1)
                        .createError(
                                "row",
                                earlierLines.get(index),
                                "is above the header in line %d; move it below, or delete it"
                                        .formatted(header.lineNumber()));
            }
        }
    }

    /** Returns false for an empty row, and for a repeated header such as concatenated files have. */
    private static boolean isDataRow(CSVRecord record, Header header, Location location) {
        int valueCount = record.size();
        while (valueCount > 0 && CsvRow.stripSpaces(record.get(valueCount - 1)).isEmpty()) {
            valueCount--;
        }
        List<String> columns = header.columns().getNames();
        if (valueCount > columns.size()) {
            throw location.createError(
                    "value",
                    record.get(valueCount - 1),
                    "is beyond the header's %d columns; put a value that contains '%c' in quotes"
                            .formatted(columns.size(), header.delimiter()));
        }
        return valueCount > 0
                && !header.columns().isRepeatedBy(Arrays.asList(record.values()).subList(0, valueCount));
    }

    private static CSVFormat createFormat(char delimiter) {
        // Empty lines are records, so that the parser's line count is the line at which the next record starts.
        return CSVFormat.RFC4180
                .builder()
                .setDelimiter(delimiter)
                .setIgnoreSurroundingSpaces(delimiter != '\t')
                .get();
    }

    private record Header(int lineNumber, char delimiter, Columns columns) {}

    /** Fails before the parser can buffer an unbounded row. */
    private static final class RowLimitedReader extends FilterReader {
        static final String LIMIT_MESSAGE =
                "the row is longer than %d characters, or has an unclosed quote".formatted(MAX_ROW_CHARACTERS);

        private int characterCount;

        RowLimitedReader(Reader reader) {
            super(reader);
        }

        void startRow() {
            characterCount = 0;
        }

        /** The parser's buffer is the only caller, and calls only after it has consumed the earlier characters. */
        @Override
        public int read(char[] buffer, int offset, int length) throws IOException {
            if (characterCount > MAX_ROW_CHARACTERS) {
                throw new IOException(LIMIT_MESSAGE);
            }
            int count = super.read(buffer, offset, length);
            characterCount += Math.max(count, 0);
            return count;
        }
    }
}
