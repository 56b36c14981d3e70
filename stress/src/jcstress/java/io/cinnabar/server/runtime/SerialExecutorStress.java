package io.cinnabar.server.runtime;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import java.util.concurrent.TimeUnit;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.I_Result;

/** A task is submitted just as the executor's thread, having run the previous one, parks. That thread is the second. */
@JCStressTest
@State
@Outcome(id = "1", expect = ACCEPTABLE, desc = "The task ran once, and saw the writes before its submission.")
@Outcome(expect = FORBIDDEN, desc = "A lost wake-up, or a stale read.")
public class SerialExecutorStress {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final SerialExecutor EXECUTOR = new SerialExecutor("stress", (thread, cause) -> {
        throw new AssertionError(cause);
    });

    private int input;
    private volatile int output;

    @Actor
    public void submit(I_Result result) {
        input = 1;
        EXECUTOR.execute(() -> output = input);
        long startNanos = System.nanoTime();
        for (int spin = 1;
                output == 0 && (spin % 1024 != 0 || System.nanoTime() - startNanos < TIMEOUT_NANOS);
                spin++) {
            Thread.onSpinWait();
        }
        result.r1 = output;
    }
}
