package io.cinnabar.stress;

import static io.cinnabar.stress.EngineFixture.FIRST_KEY;
import static io.cinnabar.stress.EngineFixture.createEntry;
import static io.cinnabar.stress.EngineFixture.encodeCommand;
import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.cinnabar.engine.SchedulerKind;
import io.cinnabar.engine.snapshot.HashMode;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.engine.snapshot.SnapshotReleasedException;
import io.cinnabar.storage.LogEntry;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.JJJ_Result;
import org.openjdk.jcstress.infra.results.JJ_Result;

/** A snapshot of one segment, whose first command after the snapshot is dispatched but has not run. */
public final class SnapshotStress {
    private static final LogEntry FIRST_ENTRY = createEntry(1, encodeCommand(1, FIRST_KEY));
    private static final LogEntry SECOND_ENTRY = createEntry(2, encodeCommand(2, FIRST_KEY));
    private static final long RELEASED = 0;
    private static final long EXACT = 1;
    private static final long WRONG = -1;

    private final EngineFixture fixture = EngineFixture.startEmpty(SchedulerKind.EARLY, 1);
    private final Snapshot snapshot;
    private final long expectedHash;

    private SnapshotStress() {
        fixture.dispatch(FIRST_ENTRY);
        fixture.runUntilIdle();
        snapshot = fixture.engine.openSnapshot();
        expectedHash = snapshot.getHash(FIRST_KEY, HashMode.FULL);
        fixture.dispatch(SECOND_ENTRY);
    }

    private long compareHash(HashMode mode) {
        try {
            return snapshot.getHash(FIRST_KEY, mode) == expectedHash ? EXACT : WRONG;
        } catch (SnapshotReleasedException expected) {
            return RELEASED;
        }
    }

    @JCStressTest
    @State
    @Outcome(
            id = "1, 1, 1",
            expect = ACCEPTABLE,
            desc = "The snapshot is exact, and the write invalidated the cached hash.")
    @Outcome(expect = FORBIDDEN, desc = "The snapshot saw the write, or left a stale hash.")
    public static class ReadAgainstWrite {
        private final SnapshotStress race = new SnapshotStress();

        @Actor
        public void read(JJJ_Result result) {
            result.r1 = race.compareHash(HashMode.CACHED);
            result.r2 = race.compareHash(HashMode.FULL);
        }

        @Actor
        public void write() {
            race.fixture.firstWorker.runAll();
        }

        @Arbiter
        public void observe(JJJ_Result result) {
            race.fixture.runUntilIdle();
            Snapshot next = race.fixture.engine.openSnapshot();
            result.r3 = next.getHash(FIRST_KEY) == next.getHash(FIRST_KEY, HashMode.FULL) ? EXACT : WRONG;
            race.fixture.engine.close();
        }
    }

    @JCStressTest
    @State
    @Outcome(id = "12, 0", expect = ACCEPTABLE, desc = "The copy was freed or never made.")
    @Outcome(expect = FORBIDDEN, desc = "The copy leaked.")
    public static class CloseAgainstWrite {
        private final SnapshotStress race = new SnapshotStress();

        @Actor
        public void closeSnapshot() {
            race.snapshot.close();
            race.fixture.background.runAll();
        }

        @Actor
        public void write() {
            race.fixture.firstWorker.runAll();
        }

        @Arbiter
        public void observe(JJ_Result result) {
            result.r1 = race.fixture.readNumber(FIRST_KEY);
            result.r2 = race.fixture.closeAndGetLeakedBytes();
        }
    }

    @JCStressTest
    @State
    @Outcome(
            id = "[01], 0",
            expect = ACCEPTABLE,
            desc = "The read was exact or refused, and the last user freed the memory.")
    @Outcome(expect = FORBIDDEN, desc = "A read of freed memory, or a leak.")
    public static class UseAgainstEngineClose {
        private final SnapshotStress race = new SnapshotStress();

        @Actor
        public void writeAndRead(JJ_Result result) {
            race.fixture.firstWorker.runAll();
            result.r1 = race.compareHash(HashMode.FULL);
        }

        @Actor
        public void closeEngine() {
            race.fixture.engine.close();
        }

        @Arbiter
        public void observe(JJ_Result result) {
            result.r2 = race.fixture.closeAndGetLeakedBytes();
        }
    }
}
