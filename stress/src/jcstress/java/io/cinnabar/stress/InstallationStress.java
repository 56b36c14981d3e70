package io.cinnabar.stress;

import static io.cinnabar.stress.EngineFixture.FIRST_KEY;
import static io.cinnabar.stress.EngineFixture.createEntry;
import static io.cinnabar.stress.EngineFixture.encodeCommand;
import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.cinnabar.engine.FormatVersion;
import io.cinnabar.engine.SchedulerKind;
import io.cinnabar.engine.details.MemoryDetailsStore;
import io.cinnabar.engine.image.ImageVersion;
import io.cinnabar.engine.partition.Partition;
import io.cinnabar.engine.partition.PartitionInstaller;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressMeta;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.JJ_Result;

/** An engine with a pending partition, in which a segment has the number 1. */
public final class InstallationStress {
    private static final LogEntry ENTRY = createEntry(1, encodeCommand(2, FIRST_KEY));
    private static final int PARTITION_NUMBER = Partition.getNumber(FIRST_KEY);
    private static final ByteWriter LINES = new ByteWriter();
    private static final ImageVersion VERSION;

    static {
        EngineFixture source = EngineFixture.startEmpty(SchedulerKind.SEQUENTIAL, 1);
        source.dispatch(createEntry(1, encodeCommand(1, FIRST_KEY)));
        VERSION = source.openSnapshot().getVersion(PARTITION_NUMBER);
        VERSION.copyLines(ImageVersion.NO_BASE, 0, 1 << 20, LINES);
        source.engine.close();
    }

    private final EngineFixture fixture;
    private final PartitionInstaller installer;

    private InstallationStress(SchedulerKind scheduler) {
        fixture = new EngineFixture(scheduler, 1);
        installer =
                fixture.engine.start(LogPoint.ORIGIN, FormatVersion.CURRENT, new MemoryDetailsStore(), (_, _) -> {});
        installer.begin(PARTITION_NUMBER, VERSION.getLength());
        installer.writeLines(PARTITION_NUMBER, 0, LINES.getArray(), 0, LINES.getLength());
    }

    /** The partition arrives while a command on it is dispatched and taken. Outcome: the number, and leaked bytes. */
    @Outcome(id = "12, 0", expect = ACCEPTABLE, desc = "The command ran once, on the installed partition.")
    @Outcome(expect = FORBIDDEN, desc = "The command ran too early, or was never resumed.")
    public static final class Waiter {
        private final InstallationStress state;

        private Waiter(SchedulerKind scheduler) {
            state = new InstallationStress(scheduler);
        }

        private void install() {
            state.installer.commit(PARTITION_NUMBER, VERSION.getHash(), _ -> {});
        }

        private void dispatchAndRun() {
            state.fixture.dispatch(ENTRY);
            state.fixture.firstWorker.runAll();
        }

        private void observe(JJ_Result result) {
            result.r1 = state.fixture.readNumber(FIRST_KEY);
            result.r2 = state.fixture.closeAndGetLeakedBytes();
        }

        @JCStressTest
        @JCStressMeta(Waiter.class)
        @State
        public static class Chain {
            private final Waiter race = new Waiter(SchedulerKind.CHAIN);

            @Actor
            public void install() {
                race.install();
            }

            @Actor
            public void dispatchAndRun() {
                race.dispatchAndRun();
            }

            @Arbiter
            public void observe(JJ_Result result) {
                race.observe(result);
            }
        }

        @JCStressTest
        @JCStressMeta(Waiter.class)
        @State
        public static class Sequential {
            private final Waiter race = new Waiter(SchedulerKind.SEQUENTIAL);

            @Actor
            public void install() {
                race.install();
            }

            @Actor
            public void dispatchAndRun() {
                race.dispatchAndRun();
            }

            @Arbiter
            public void observe(JJ_Result result) {
                race.observe(result);
            }
        }
    }
}
