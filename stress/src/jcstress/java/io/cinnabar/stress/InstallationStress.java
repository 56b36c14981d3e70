package io.cinnabar.stress;

import static io.cinnabar.stress.EngineFixture.FIRST_KEY;
import static io.cinnabar.stress.EngineFixture.createEntry;
import static io.cinnabar.stress.EngineFixture.encodeCommand;
import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.cinnabar.engine.SchedulerKind;
import io.cinnabar.engine.segment.DetailsLoader;
import io.cinnabar.engine.segment.SegmentInstallation;
import io.cinnabar.engine.segment.SegmentInstaller;
import io.cinnabar.engine.snapshot.Snapshot;
import io.cinnabar.protocol.ByteWriter;
import io.cinnabar.storage.LogEntry;
import io.cinnabar.storage.LogPoint;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressMeta;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.JJJ_Result;
import org.openjdk.jcstress.infra.results.JJ_Result;

/** An engine with one pending segment, whose number is 1. */
public final class InstallationStress {
    private static final LogEntry ENTRY = createEntry(1, encodeCommand(2, FIRST_KEY));
    private static final ByteWriter HEAD = new ByteWriter();
    private static final ByteWriter DETAILS = new ByteWriter();
    private static final DetailsLoader LOADER =
            (key, prefix, sink) -> sink.write(0, DETAILS.getArray(), 0, prefix.length());

    static {
        EngineFixture source = EngineFixture.startEmpty(SchedulerKind.SEQUENTIAL, 1);
        source.dispatch(createEntry(1, encodeCommand(1, FIRST_KEY)));
        source.runUntilIdle();
        Snapshot snapshot = source.engine.openSnapshot();
        snapshot.copyHead(FIRST_KEY, HEAD);
        snapshot.copyDetails(FIRST_KEY, DigitMachine.PART, 0, DigitMachine.RECORD_BYTES, DETAILS);
        source.engine.close();
    }

    private final EngineFixture fixture;
    private final SegmentInstaller installer;

    private InstallationStress(SchedulerKind scheduler) {
        fixture = new EngineFixture(scheduler, 1);
        installer = fixture.engine.start(LogPoint.ORIGIN, new long[] {FIRST_KEY}, (key, isRead) -> {}, LOADER);
    }

    private SegmentInstallation beginInstall() {
        return installer.beginInstall(FIRST_KEY, HEAD.getArray(), 0, HEAD.getLength());
    }

    /** The segment arrives while a command on it is dispatched and taken. Outcome: the number, and leaked bytes. */
    @Outcome(id = "12, 0", expect = ACCEPTABLE, desc = "The command ran once, on the installed segment.")
    @Outcome(expect = FORBIDDEN, desc = "The command ran too early, or was never resumed.")
    public static final class Waiter {
        private final InstallationStress state;

        private Waiter(SchedulerKind scheduler) {
            state = new InstallationStress(scheduler);
        }

        private void install() {
            state.beginInstall().commit();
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
        public static class Early {
            private final Waiter race = new Waiter(SchedulerKind.EARLY);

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
        public static class Late {
            private final Waiter race = new Waiter(SchedulerKind.LATE);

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

    @JCStressTest
    @State
    @Outcome(
            id = {"1, 0, 0", "0, 1, 0"},
            expect = ACCEPTABLE,
            desc = "One head and one details prefix won; the others were freed.")
    @Outcome(expect = FORBIDDEN, desc = "Both or neither won, or memory leaked.")
    public static class TwoInstallers {
        private final InstallationStress state = new InstallationStress(SchedulerKind.EARLY);
        private final SegmentInstallation first = state.beginInstall();
        private final SegmentInstallation second = state.beginInstall();

        @Actor
        public void commitFirst(JJJ_Result result) {
            result.r1 = commitAndFill(first);
        }

        @Actor
        public void commitSecond(JJJ_Result result) {
            result.r2 = commitAndFill(second);
        }

        @Arbiter
        public void observe(JJJ_Result result) {
            result.r3 = Math.abs(state.fixture.engine.getMemoryUsage().nonResidentBytes())
                    + state.fixture.closeAndGetLeakedBytes();
        }

        private int commitAndFill(SegmentInstallation installation) {
            boolean isPublished = installation.commit();
            state.installer.fillDetails(FIRST_KEY, LOADER);
            return isPublished ? 1 : 0;
        }
    }
}
