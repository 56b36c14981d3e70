package io.cinnabar.stress;

import static io.cinnabar.stress.EngineFixture.FIRST_KEY;
import static io.cinnabar.stress.EngineFixture.createEntry;
import static io.cinnabar.stress.EngineFixture.encodeCommand;
import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.cinnabar.engine.SchedulerKind;
import io.cinnabar.storage.LogEntry;
import java.util.concurrent.ThreadLocalRandom;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressMeta;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.JJ_Result;

/** The dispatcher publishes a command while the worker goes idle. Outcome: the number, and the tasks left queued. */
@Outcome(id = "12, 0", expect = ACCEPTABLE, desc = "The running worker took the command.")
@Outcome(id = "12, 1", expect = ACCEPTABLE, desc = "The dispatcher woke the worker.")
@Outcome(expect = FORBIDDEN, desc = "A lost wake-up, or a command out of order.")
public final class WakeUpStress {
    private static final LogEntry FIRST_ENTRY = createEntry(1, encodeCommand(1, FIRST_KEY));
    private static final LogEntry SECOND_ENTRY = createEntry(2, encodeCommand(2, FIRST_KEY));

    private final EngineFixture fixture;

    /** Sweeps the dispatch across the end of the worker's task, which takes longer. */
    private final int delaySpinCount = ThreadLocalRandom.current().nextInt(64);

    private WakeUpStress(SchedulerKind scheduler) {
        fixture = EngineFixture.startEmpty(scheduler, 1);
        fixture.dispatch(FIRST_ENTRY);
    }

    private void dispatch() {
        for (int spin = 0; spin < delaySpinCount; spin++) {
            Thread.onSpinWait();
        }
        fixture.dispatch(SECOND_ENTRY);
    }

    private void runWorker() {
        fixture.firstWorker.runAll();
    }

    private void observe(JJ_Result result) {
        result.r2 = fixture.firstWorker.runAll();
        result.r1 = fixture.readNumber(FIRST_KEY);
        fixture.engine.close();
    }

    @JCStressTest
    @JCStressMeta(WakeUpStress.class)
    @State
    public static class Chain {
        private final WakeUpStress race = new WakeUpStress(SchedulerKind.CHAIN);

        @Actor
        public void dispatch() {
            race.dispatch();
        }

        @Actor
        public void runWorker() {
            race.runWorker();
        }

        @Arbiter
        public void observe(JJ_Result result) {
            race.observe(result);
        }
    }

    @JCStressTest
    @JCStressMeta(WakeUpStress.class)
    @State
    public static class Sequential {
        private final WakeUpStress race = new WakeUpStress(SchedulerKind.SEQUENTIAL);

        @Actor
        public void dispatch() {
            race.dispatch();
        }

        @Actor
        public void runWorker() {
            race.runWorker();
        }

        @Arbiter
        public void observe(JJ_Result result) {
            race.observe(result);
        }
    }
}
