package io.cinnabar.storage.log;

import io.cinnabar.storage.EntryType;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.file.MemoryFileSystem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** A formatted log in memory, whose tasks run in seeded order on the test's thread. */
final class LogFixture {
    final MemoryFileSystem fileSystem;
    final SplittableRandom random;
    final LogSettings settings;
    Log log;
    long lastSequence;
    long syncedSequence;
    int refusedWriteCount;

    private final List<Runnable> tasks = new ArrayList<>();

    LogFixture(long seed, LogSettings settings) {
        this.settings = settings;
        fileSystem = new MemoryFileSystem(seed);
        random = new SplittableRandom(~seed);
        Log.format(fileSystem);
    }

    /** Returns the entry whose content is a function of the arguments. */
    static LogEntry createEntry(long index, long term, int payloadLength) {
        byte[] payload = new byte[payloadLength];
        new SplittableRandom(index * 1_000_003 + term).nextBytes(payload);
        return new LogEntry(index, term, getLogTime(index), EntryType.COMMANDS, payload);
    }

    static List<LogEntry> createEntries(long firstIndex, long lastIndex, long term, int payloadLength) {
        List<LogEntry> entries = new ArrayList<>();
        for (long index = firstIndex; index <= lastIndex; index++) {
            entries.add(createEntry(index, term, payloadLength));
        }
        return entries;
    }

    static long getLogTime(long index) {
        return 10 * index;
    }

    static LogPoint createPoint(long index, long term) {
        return new LogPoint(index, term, getLogTime(index), 0);
    }

    /** Returns comparable descriptions; the record's own equality compares payloads by identity. */
    static List<String> describe(List<LogEntry> entries) {
        return entries.stream()
                .map(entry -> entry.index() + "/" + entry.term() + "/" + entry.logTime() + "/" + entry.type() + "/"
                        + entry.payload().length + "/" + Arrays.hashCode(entry.payload()))
                .toList();
    }

    OpenedLog open(LogPoint checkpoint) {
        tasks.clear();
        OpenedLog opened = Log.open(fileSystem, settings, checkpoint);
        log = opened.log();
        return opened;
    }

    void start() {
        log.start(tasks::add, tasks::add, sequence -> syncedSequence = sequence, _ -> refusedWriteCount++);
    }

    OpenedLog openAndStart(LogPoint checkpoint) {
        OpenedLog opened = open(checkpoint);
        start();
        runTasks();
        return opened;
    }

    void append(List<LogEntry> entries, long commitIndex) {
        log.append(++lastSequence, entries, commitIndex);
    }

    /** Appends, commits and syncs each entry by itself. */
    void appendEach(List<LogEntry> entries) {
        for (LogEntry entry : entries) {
            append(List.of(entry), entry.index());
            runTasks();
        }
    }

    boolean runTask() {
        if (tasks.isEmpty()) {
            return false;
        }
        tasks.remove(random.nextInt(tasks.size())).run();
        return true;
    }

    void runTasks() {
        while (runTask()) {}
    }

    List<LogEntry> readFrom(long fromIndex) {
        List<LogEntry> entries = new ArrayList<>();
        while (entries.addAll(log.read(fromIndex + entries.size(), Long.MAX_VALUE, 1 + random.nextInt(100_000))
                .decode())) {}
        return entries;
    }

    /** Returns the committed entries above {@code index}, and the tail. */
    List<LogEntry> readAbove(long index, OpenedLog opened) {
        List<LogEntry> entries = readFrom(index + 1);
        entries.addAll(opened.tail());
        return entries;
    }

    String getLastUsedFileName() {
        return LogFile.getName(LogFile.listNumbers(fileSystem).getLast() - 3);
    }
}
