package io.cinnabar.stress;

import static io.cinnabar.stress.EngineFixture.FIRST_KEY;
import static io.cinnabar.stress.EngineFixture.createEntry;
import static io.cinnabar.stress.EngineFixture.encodeCommand;
import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.cinnabar.engine.SchedulerKind;
import io.cinnabar.engine.image.ImageVersion;
import io.cinnabar.engine.image.VersionClosedException;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.storage.LogEntry;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.JJ_Result;

/** A snapshot of one segment, whose first command after the snapshot is dispatched but has not run. */
public final class SnapshotStress {
    private static final LogEntry FIRST_ENTRY = createEntry(1, encodeCommand(1, FIRST_KEY));
    private static final LogEntry SECOND_ENTRY = createEntry(2, encodeCommand(2, FIRST_KEY));
    private static final long CLOSED = 0;
    private static final long EXACT = 1;
    private static final long WRONG = -1;

    private final EngineFixture fixture = EngineFixture.startEmpty(SchedulerKind.CHAIN, 1);
    private final Snapshot snapshot;

    private SnapshotStress() {
        fixture.dispatch(FIRST_ENTRY);
        snapshot = fixture.openSnapshot();
        fixture.dispatch(SECOND_ENTRY);
    }

    private static long compareHash(Snapshot source) {
        try {
            ImageVersion version = source.getVersion(Partition.getNumber(FIRST_KEY));
            return version.computeHash() == version.getHash() ? EXACT : WRONG;
        } catch (VersionClosedException expected) {
            return CLOSED;
        }
    }

    @JCStressTest
    @State
    @Outcome(id = "1, 1", expect = ACCEPTABLE, desc = "The snapshot is exact, and the next hash has the write.")
    @Outcome(expect = FORBIDDEN, desc = "The snapshot saw the write, or left a stale hash.")
    public static class ReadAgainstWrite {
        private final SnapshotStress race = new SnapshotStress();

        @Actor
        public void read(JJ_Result result) {
            result.r1 = compareHash(race.snapshot);
        }

        @Actor
        public void write() {
            race.fixture.firstWorker.runAll();
        }

        @Arbiter
        public void observe(JJ_Result result) {
            result.r2 = compareHash(race.fixture.openSnapshot());
            race.fixture.engine.close();
        }
    }

    @JCStressTest
    @State
    @Outcome(id = "12, 0", expect = ACCEPTABLE, desc = "The undo log was freed or never made.")
    @Outcome(expect = FORBIDDEN, desc = "The undo log leaked.")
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
            result.r1 = compareHash(race.snapshot);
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
