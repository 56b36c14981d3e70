package io.cinnabar.stress;

import static io.cinnabar.stress.EngineFixture.FIRST_KEY;
import static io.cinnabar.stress.EngineFixture.SECOND_KEY;
import static io.cinnabar.stress.EngineFixture.createEntry;
import static io.cinnabar.stress.EngineFixture.encodeCommand;
import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.cinnabar.engine.SchedulerKind;
import io.cinnabar.storage.LogEntry;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.JJ_Result;

/** Two workers pass commands that span both their partitions to each other. Outcome: the two numbers. */
@Outcome(id = "13467, 23567", expect = ACCEPTABLE, desc = "Each command ran once, in log order.")
@Outcome(expect = FORBIDDEN, desc = "A command was lost, repeated or reordered.")
@JCStressTest
@State
public class HandoffStress {
    private static final LogEntry FIRST_ENTRY = createEntry(
            1,
            encodeCommand(1, FIRST_KEY),
            encodeCommand(2, SECOND_KEY),
            encodeCommand(3, FIRST_KEY, SECOND_KEY),
            encodeCommand(4, FIRST_KEY),
            encodeCommand(5, SECOND_KEY));
    private static final LogEntry SECOND_ENTRY =
            createEntry(2, encodeCommand(6, SECOND_KEY, FIRST_KEY), encodeCommand(7, FIRST_KEY, SECOND_KEY));

    private final EngineFixture fixture;

    public HandoffStress() {
        fixture = EngineFixture.startEmpty(SchedulerKind.CHAIN, 2);
        fixture.dispatch(FIRST_ENTRY);
        fixture.dispatch(SECOND_ENTRY);
    }

    @Actor
    public void runFirstWorker() {
        pollTasks(fixture.firstWorker);
    }

    @Actor
    public void runSecondWorker() {
        pollTasks(fixture.secondWorker);
    }

    /** Stays for the tasks that the other worker's messages submit. */
    private static void pollTasks(TaskQueue worker) {
        for (int pollCount = 0; pollCount < 64; pollCount++) {
            worker.runAll();
            Thread.onSpinWait();
        }
    }

    @Arbiter
    public void observe(JJ_Result result) {
        result.r1 = fixture.readNumber(FIRST_KEY);
        result.r2 = fixture.readNumber(SECOND_KEY);
        fixture.engine.close();
    }
}
