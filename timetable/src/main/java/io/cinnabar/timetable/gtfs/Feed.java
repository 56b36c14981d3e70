package io.cinnabar.timetable.gtfs;

import io.cinnabar.timetable.csv.CsvFile;
import io.cinnabar.timetable.csv.CsvRow;
import io.cinnabar.timetable.csv.InputException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** The files of a feed: a directory or a zip, with the files at its root or in one subdirectory. */
public final class Feed implements AutoCloseable {
    static final long MAX_FILE_BYTES = 4L << 30;
    static final long MAX_ZIP_BYTES = 2L << 30;
    /** Real feeds compress 5 to 20 times, and DEFLATE at most about 1,000 times. */
    static final int MAX_COMPRESSION_RATIO = 100;
    /** For every file but {@code stop_times.txt}, whose rows are kept only for the imported trips. */
    static final int MAX_ROW_COUNT = 5_000_000;

    private static final long MIN_EXPANSION_LIMIT_BYTES = 8 << 20;
    private static final String TRIPS_FILE = "trips.txt";

    private final Path path;
    private final Charset encoding;
    private final @Nullable ZipFile zip;
    /** The path of each file within the directory or zip, by lower-case file name. */
    private final Map<String, String> entryNames = new HashMap<>();

    private Feed(Path path, Charset encoding, @Nullable ZipFile zip, List<String> names) {
        this.path = path;
        this.encoding = encoding;
        this.zip = zip;
        List<String> directories = names.stream()
                .filter(name -> getFileName(name).equals(TRIPS_FILE))
                .map(Feed::getDirectory)
                .toList();
        if (directories.size() != 1 && !directories.contains("")) {
            close();
            throw new InputException(
                    directories.isEmpty()
                            ? "feed=%s has no %s, so it is not a GTFS feed".formatted(path, TRIPS_FILE)
                            : "feed=%s contains several feeds, in %s"
                                    .formatted(path, InputException.quote(String.join(", ", directories))));
        }
        String directory = directories.contains("") ? "" : directories.getFirst();
        names.stream()
                .filter(name -> getDirectory(name).equals(directory))
                .forEach(name -> entryNames.put(getFileName(name), name));
    }

    /** {@code encoding} applies to files without a byte order mark. */
    public static Feed open(Path path, Charset encoding) {
        try {
            if (Files.isDirectory(path)) {
                try (Stream<Path> files = Files.walk(
                        path, Files.exists(path.resolve(TRIPS_FILE)) ? 1 : 2, FileVisitOption.FOLLOW_LINKS)) {
                    return new Feed(
                            path,
                            encoding,
                            null,
                            files.map(file -> path.relativize(file).toString()).toList());
                }
            }
            if (Files.size(path) > MAX_ZIP_BYTES) {
                throw new InputException("feed=%s is larger than %d bytes".formatted(path, MAX_ZIP_BYTES));
            }
            // The names that matter are ASCII, and ISO 8859-1 accepts any bytes in the others.
            ZipFile zip = new ZipFile(path.toFile(), StandardCharsets.ISO_8859_1);
            return new Feed(
                    path, encoding, zip, zip.stream().map(ZipEntry::getName).toList());
        } catch (NoSuchFileException e) {
            throw new InputException("feed=%s does not exist".formatted(path));
        } catch (IOException | UncheckedIOException e) {
            throw new InputException(
                    "feed=%s is neither a readable directory nor a zip: %s".formatted(path, e.getMessage()));
        }
    }

    boolean hasFile(String fileName) {
        return entryNames.containsKey(fileName);
    }

    void readFile(String fileName, List<String> requiredColumns, Consumer<CsvRow> consumer) {
        String entryName = entryNames.get(fileName);
        if (entryName == null) {
            throw new InputException("feed=%s has no %s".formatted(path, fileName));
        }
        long maxLineCount = fileName.equals(TripReader.STOP_TIMES_FILE) ? Long.MAX_VALUE : MAX_ROW_COUNT;
        try {
            CsvFile.read(fileName, openFile(entryName), encoding, requiredColumns, row -> {
                if (row.getLocation().lineNumber() > maxLineCount) {
                    throw row.getLocation().createError("the file has more than %d lines".formatted(maxLineCount));
                }
                consumer.accept(row);
            });
        } catch (IOException e) {
            throw new InputException("%s cannot be read: %s".formatted(fileName, e.getMessage()));
        }
    }

    /** Does nothing if the file is absent or has no bytes. */
    void readOptionalFile(String fileName, List<String> requiredColumns, Consumer<CsvRow> consumer) {
        if (hasFile(fileName) && !isEmptyFile(fileName)) {
            readFile(fileName, requiredColumns, consumer);
        }
    }

    boolean isEmptyFile(String fileName) {
        String entryName = entryNames.get(fileName);
        return entryName != null
                && (zip == null
                                ? path.resolve(entryName).toFile().length()
                                : zip.getEntry(entryName).getSize())
                        == 0;
    }

    @Override
    public void close() {
        try {
            if (zip != null) {
                zip.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private InputStream openFile(String entryName) throws IOException {
        ZipEntry entry = zip == null ? null : zip.getEntry(entryName);
        long byteCount = entry == null ? Files.size(path.resolve(entryName)) : entry.getSize();
        if (byteCount > MAX_FILE_BYTES) {
            throw new IOException("its size=%d exceeds the limit of %d bytes".formatted(byteCount, MAX_FILE_BYTES));
        }
        if (zip == null || entry == null) {
            return Files.newInputStream(path.resolve(entryName));
        }
        long compressedBytes = Math.min(entry.getCompressedSize(), Files.size(path));
        if (byteCount > Math.max(MIN_EXPANSION_LIMIT_BYTES, MAX_COMPRESSION_RATIO * compressedBytes)) {
            throw new IOException(
                    "it expands from %d to %d bytes, more than %d times; unpack the zip if that is intended"
                            .formatted(compressedBytes, byteCount, MAX_COMPRESSION_RATIO));
        }
        return new VerifiedEntryStream(zip.getInputStream(entry), entry);
    }

    private static String getFileName(String entryName) {
        return entryName.substring(getDirectory(entryName).length()).toLowerCase(Locale.ROOT);
    }

    private static String getDirectory(String entryName) {
        return entryName.substring(0, Math.max(entryName.lastIndexOf('/'), entryName.lastIndexOf('\\')) + 1);
    }

    /** {@link ZipFile} checks neither the declared size nor the checksum of an entry. */
    private static final class VerifiedEntryStream extends CheckedInputStream {
        private final ZipEntry entry;
        private long byteCount;

        VerifiedEntryStream(InputStream input, ZipEntry entry) {
            super(input, new CRC32());
            this.entry = entry;
        }

        @Override
        public int read() throws IOException {
            byte[] buffer = new byte[1];
            return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            int count = super.read(buffer, offset, length);
            byteCount += Math.max(count, 0);
            if (byteCount > entry.getSize() || (count < 0 && getChecksum().getValue() != entry.getCrc())) {
                throw new IOException("the zip is damaged: the content does not match its declared size and checksum");
            }
            return count;
        }
    }
}
