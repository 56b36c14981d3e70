package io.cinnabar.storage.log;

import static io.cinnabar.storage.log.LogFixture.createEntry;
import static io.cinnabar.storage.log.LogFixture.createPoint;
import static io.cinnabar.storage.log.LogFixture.describe;
import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import io.cinnabar.storage.SkipPoint;
import io.cinnabar.storage.file.SimulatedCrashException;
import io.cinnabar.storage.file.StorageException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** After any crash the log is undamaged, and holds a prefix of the operations that includes all synced ones. */
class LogCrashTests {
    private static final LogSettings SMALL_FILES = new LogSettings(8192, 16384, 65536);
    private static final LogSettings LARGE_FILES = new LogSettings(300_000, 1 << 20, 3 << 20);

    @Test
    void survivesPowerLossAtEveryFileOperation() {
        for (long seed = 0; seed < 3; seed++) {
            int operationCount = 0;
            boolean hasCrashed = true;
            for (; hasCrashed; operationCount++) {
                Simulation simulation = new Simulation(seed, SMALL_FILES, 3000);
                simulation.fixture.fileSystem.crashAfter(operationCount);
                hasCrashed = !simulation.run(250);
                simulation.fixture.fileSystem.losePower();
                assertThat(simulation.run(20)).isTrue();
                simulation.fixture.fileSystem.losePower();
                simulation.run(0);
            }
            assertThat(operationCount).isGreaterThan(100);
        }
    }

    @Test
    void survivesRepeatedFaultsWithSmallFiles() {
        runSeeds(300, SMALL_FILES, 6000);
    }

    @Test
    void survivesRepeatedFaultsWithLargeFiles() {
        runSeeds(10, LARGE_FILES, 150_000);
    }

    @Test
    @Tag("full")
    void survivesRepeatedFaultsWithManySeeds() {
        runSeeds(20_000, SMALL_FILES, 6000);
        runSeeds(200, LARGE_FILES, 150_000);
    }

    private static void runSeeds(int seedCount, LogSettings settings, int maxPayloadLength) {
        LongStream.range(0, seedCount).parallel().forEach(seed -> {
            Simulation simulation = new Simulation(seed, settings, maxPayloadLength);
            SplittableRandom random = simulation.fixture.random;
            for (int restartCount = 0; restartCount < 20; restartCount++) {
                int operationCount = random.nextInt(random.nextBoolean() ? 10 : 100);
                if (random.nextInt(4) == 0) {
                    simulation.fixture.fileSystem.failAfter(operationCount);
                } else {
                    simulation.fixture.fileSystem.crashAfter(operationCount);
                }
                simulation.run(100);
                if (random.nextInt(3) == 0) {
                    simulation.fixture.fileSystem.restart();
                } else {
                    simulation.fixture.fileSystem.losePower();
                }
            }
        });
    }

    /** The entries above {@code base}, which is above the checkpoint while there is a gap. */
    private record State(LogPoint base, List<LogEntry> entries) {
        long getLastIndex() {
            return base.index() + entries.size();
        }

        long getTerm(long index) {
            return index == base.index()
                    ? base.term()
                    : getEntriesAbove(index - 1).getFirst().term();
        }

        List<LogEntry> getEntriesAbove(long index) {
            return entries.subList((int) (index - base.index()), entries.size());
        }

        State truncateAbove(long index) {
            return new State(base, entries.subList(0, (int) (index - base.index())));
        }

        State append(LogEntry entry) {
            List<LogEntry> newEntries = new ArrayList<>(entries);
            newEntries.add(entry);
            return new State(base, newEntries);
        }

        State moveBase(LogPoint point) {
            if (point.index() < base.index()) {
                return this;
            }
            boolean isContained = point.index() <= getLastIndex() && getTerm(point.index()) == point.term();
            return new State(point, isContained ? getEntriesAbove(point.index()) : List.of());
        }
    }

    private static final class Simulation {
        final LogFixture fixture;
        private final long seed;
        private final int maxPayloadLength;
        private final SplittableRandom random;
        private final Map<Long, Integer> stateIndexesBySequence = new HashMap<>();
        private final Map<Long, LogEntry> committedEntries = new HashMap<>();
        private final List<State> states = new ArrayList<>(List.of(new State(LogPoint.ORIGIN, List.of())));
        private LogPoint checkpoint = LogPoint.ORIGIN;
        private SkipPoint gapEnd = SkipPoint.NONE;
        private long term = 1;
        private long commitIndex;

        Simulation(long seed, LogSettings settings, int maxPayloadLength) {
            this.seed = seed;
            this.maxPayloadLength = maxPayloadLength;
            fixture = new LogFixture(seed, settings);
            random = fixture.random;
        }

        /** Opens and verifies the log, and returns whether {@code stepCount} steps followed without a fault. */
        boolean run(int stepCount) {
            try {
                openAndVerify();
                fixture.start();
                for (int i = 0; i < stepCount; i++) {
                    runStep();
                }
                fixture.runTasks();
                assertThat(fixture.log.getQueuedBytes()).isZero();
                assertThat(fixture.log.getLastReadableIndex()).isEqualTo(commitIndex);
                verifyAllSectorsAreValid();
                return true;
            } catch (SimulatedCrashException e) {
                return false;
            } catch (StorageException e) {
                assertThat(e).as("seed=%d", seed).hasMessageContaining("Input/output error");
                return false;
            }
        }

        private void openAndVerify() {
            OpenedLog opened = fixture.open(checkpoint);
            assertThat(opened.damage()).as("seed=%d", seed).isNull();
            gapEnd = opened.gapEnd();
            LogPoint base = gapEnd.index() > 0 ? createPoint(gapEnd.index(), gapEnd.term()) : checkpoint;
            State actual = new State(base, fixture.readAbove(base.index(), opened));
            List<String> actualEntries = describe(actual.entries());
            assertThat(states.subList(stateIndexesBySequence.getOrDefault(fixture.syncedSequence, 0), states.size()))
                    .as("seed=%d", seed)
                    .map(state -> state.moveBase(checkpoint))
                    .anyMatch(state -> state.base().equals(base)
                            && state.entries().size() == actualEntries.size()
                            && describe(state.entries()).equals(actualEntries));
            assertThat(opened.committedIndex()).isBetween(base.index(), commitIndex);
            assertThat(opened.committedTerm()).isEqualTo(actual.getTerm(opened.committedIndex()));
            assertThat(opened.committedLogTime()).isEqualTo(LogFixture.getLogTime(opened.committedIndex()));
            states.clear();
            states.add(actual);
            stateIndexesBySequence.clear();
            commitIndex = opened.committedIndex();
            term++;
        }

        /** An invalid sector in a recycled file would make a later torn write look like damage. */
        private void verifyAllSectorsAreValid() {
            for (int number : LogFile.listNumbers(fixture.fileSystem)) {
                try (LogFile file = LogFile.open(fixture.fileSystem, number)) {
                    Sectors sectors = file.read(0, file.getSectorCount());
                    assertThat(IntStream.range(0, file.getSectorCount()).allMatch(sectors::isValid))
                            .as("seed=%d, file number=%d", seed, number)
                            .isTrue();
                }
            }
        }

        private void runStep() {
            long lastIndex = states.getLast().getLastIndex();
            int choice = random.nextInt(100);
            if (choice < 30) {
                appendEntries(lastIndex + 1);
            } else if (choice < 34) {
                term++;
                appendEntries(random.nextLong(commitIndex, lastIndex + 1) + 1);
            } else if (choice < 35) {
                checkpoint = createPoint(commitIndex + 1 + random.nextInt(20), ++term);
                commitIndex = checkpoint.index();
                states.add(new State(checkpoint, List.of()));
                stateIndexesBySequence.put(++fixture.lastSequence, states.size() - 1);
                fixture.log.reset(fixture.lastSequence, checkpoint.index(), checkpoint.term());
                gapEnd = SkipPoint.NONE;
            } else if (choice < 39) {
                checkpoint = createPoint(commitIndex, states.getLast().getTerm(commitIndex));
                fixture.log.discardBefore(commitIndex, random.nextBoolean() ? Long.MAX_VALUE : 1);
                if (gapEnd.index() > 0) {
                    gapEnd = SkipPoint.NONE;
                    fixture.log.closeGap();
                }
            } else if (choice < 44) {
                advanceCommitIndex();
                fixture.log.advanceCommitIndex(commitIndex);
            } else if (choice < 50) {
                verifyRandomRead();
            } else if (choice < 52) {
                skipEntries();
            } else {
                fixture.runTask();
            }
        }

        private void skipEntries() {
            commitIndex += 1 + random.nextInt(20);
            gapEnd = new SkipPoint(commitIndex, ++term, LogFixture.getLogTime(commitIndex));
            states.add(new State(createPoint(commitIndex, term), List.of()));
            stateIndexesBySequence.put(++fixture.lastSequence, states.size() - 1);
            fixture.log.skip(fixture.lastSequence, gapEnd);
        }

        private void appendEntries(long firstIndex) {
            List<LogEntry> entries = new ArrayList<>();
            states.add(states.getLast().truncateAbove(firstIndex - 1));
            for (int entryCount = 1 + random.nextInt(4); entries.size() < entryCount; ) {
                int payloadLength = random.nextInt(random.nextBoolean() ? 600 : maxPayloadLength);
                entries.add(createEntry(firstIndex + entries.size(), term, payloadLength));
                states.add(states.getLast().append(entries.getLast()));
            }
            if (random.nextBoolean()) {
                advanceCommitIndex();
            }
            fixture.append(entries, commitIndex);
            stateIndexesBySequence.put(fixture.lastSequence, states.size() - 1);
        }

        private void advanceCommitIndex() {
            long newCommitIndex = random.nextLong(commitIndex, states.getLast().getLastIndex() + 1);
            for (LogEntry entry : states.getLast().truncateAbove(newCommitIndex).getEntriesAbove(commitIndex)) {
                committedEntries.put(entry.index(), entry);
            }
            commitIndex = newCommitIndex;
        }

        private void verifyRandomRead() {
            long fromIndex = fixture.log.getFirstIndex() + random.nextInt(40);
            int maxBytes = random.nextInt(4 * maxPayloadLength);
            EncodedEntries read = fixture.log.read(fromIndex, fromIndex + random.nextInt(30), maxBytes);
            assertThat(read.isEmpty()).isEqualTo(fromIndex > fixture.log.getLastReadableIndex());
            assertThat(read.entryCount() == 1 || read.bytes().length <= maxBytes)
                    .isTrue();
            List<LogEntry> expected = new ArrayList<>();
            for (long index = fromIndex; index <= read.getLastIndex(); index++) {
                expected.add(committedEntries.get(index));
            }
            assertThat(describe(read.decode())).as("seed=%d", seed).isEqualTo(describe(expected));
        }
    }
}
