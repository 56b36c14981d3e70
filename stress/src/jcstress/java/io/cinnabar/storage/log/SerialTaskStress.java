package io.cinnabar.storage.log;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.cinnabar.stress.TaskQueue;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.I_Result;

/** The log's writer is scheduled while its step runs. Outcome: the input that the last step saw. */
@JCStressTest
@State
@Outcome(id = "1", expect = ACCEPTABLE, desc = "A step began after the request.")
@Outcome(expect = FORBIDDEN, desc = "The request was lost.")
public class SerialTaskStress {
    private final TaskQueue executor = new TaskQueue();
    private int input;
    private int output;
    private final SerialTask task = new SerialTask(() -> {
        output = input;
        return false;
    });

    public SerialTaskStress() {
        task.start(executor);
    }

    @Actor
    public void schedule() {
        input = 1;
        task.schedule();
    }

    @Actor
    public void runSteps() {
        executor.runAll();
    }

    @Arbiter
    public void observe(I_Result result) {
        executor.runAll();
        result.r1 = output;
    }
}
