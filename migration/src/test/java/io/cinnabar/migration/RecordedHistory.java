package io.cinnabar.migration;

import io.cinnabar.protocol.ByteReader;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What release 0.1.2 stored and answered for one log of random commands, whose first half has format version 1.
 *
 * @param checkpoints the files of checkpoints at several indexes, the last of which is the end of the log
 * @param backup of the last checkpoint
 * @param probes reads of every departure and booking, then retries of commands, all at the end of the log
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record RecordedHistory(
        String name, List<LogEntry> entries, List<MemoryFileSystem> checkpoints, byte[] backup, List<Probe> probes) {
    record Probe(boolean isCommand, byte[] request, byte[] expectedResult) {}

    static List<RecordedHistory> readAll() throws IOException {
        Path file = Path.of(System.getProperty("histories", "src/test/fixtures/histories-0.1.2.zip"));
        try (FileSystem zip = FileSystems.newFileSystem(file)) {
            return listDirectory(zip.getPath("/")).stream()
                    .map(RecordedHistory::read)
                    .toList();
        }
    }

    /** Returns a copy of a checkpoint's files. */
    MemoryFileSystem copyCheckpoint(int number) {
        return checkpoints.get(number).copySyncedData();
    }

    @Override
    public String toString() {
        return name;
    }

    private static RecordedHistory read(Path directory) {
        List<Probe> probes = readList(directory.resolve("reads"), reader -> readProbe(reader, false));
        probes.addAll(readList(directory.resolve("retries"), reader -> readProbe(reader, true)));
        return new RecordedHistory(
                directory.toString(),
                readList(directory.resolve("entries"), LogEntry::decode),
                listDirectory(directory).stream()
                        .filter(Files::isDirectory)
                        .map(RecordedHistory::readFiles)
                        .toList(),
                readFile(directory.resolve("backup")),
                probes);
    }

    private static Probe readProbe(ByteReader reader, boolean isCommand) {
        return new Probe(isCommand, reader.readSizedBytes(), reader.readSizedBytes());
    }

    private static MemoryFileSystem readFiles(Path directory) {
        MemoryFileSystem files = new MemoryFileSystem(1);
        for (Path file : listDirectory(directory)) {
            files.replaceFile(file.getFileName().toString(), readFile(file));
        }
        return files;
    }

    private static <T> List<T> readList(Path file, Function<ByteReader, T> decoder) {
        List<T> elements = new ArrayList<>();
        for (ByteReader reader = new ByteReader(readFile(file)); reader.getRemaining() > 0; ) {
            elements.add(decoder.apply(reader));
        }
        return elements;
    }

    private static List<Path> listDirectory(Path directory) {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.sorted().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] readFile(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
