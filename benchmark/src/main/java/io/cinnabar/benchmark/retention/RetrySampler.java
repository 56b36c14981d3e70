package io.cinnabar.benchmark.retention;

import io.cinnabar.benchmark.workload.Violations;
import io.cinnabar.protocol.ByteReader;
import io.cinnabar.protocol.ResultCode;
import io.cinnabar.protocol.TimedIds;
import io.cinnabar.protocol.inventory.Command;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Keeps accepted commands of every order of magnitude of age, repeats them, and checks the results. Not thread-safe. */
final class RetrySampler {
    private static final int LEVEL_COUNT = 32;

    /** Executes a command now: by names under {@code key}, or else directly under a new request id. */
    interface Executor {
        byte[] executeCommand(Command.BookingCommand command, @Nullable UUID key);
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Sample(Command.BookingCommand command, @Nullable UUID key, byte[] result, long logTime) {}

    /** The sample at level {@code n} is replaced once in about 2 to the power {@code n + 1} commands. */
    private final @Nullable Sample[] samples = new Sample[LEVEL_COUNT];

    private final SplittableRandom random;
    private final Violations violations;
    private long timelyCount;
    private long lateCount;
    private long maxAgeMillis;

    RetrySampler(SplittableRandom random, Violations violations) {
        this.random = random;
        this.violations = violations;
    }

    void offerSample(Sample sample) {
        if (samples[0] == null) {
            Arrays.fill(samples, sample);
        }
        samples[Integer.numberOfTrailingZeros(random.nextInt() | Integer.MIN_VALUE)] = sample;
    }

    /** Repeats a sample under its key or, as a caller that has lost its key would, without it. */
    void repeatSample(Executor executor, long logTime) {
        Sample sample = samples[random.nextInt(LEVEL_COUNT)];
        if (sample == null) {
            return;
        }
        UUID key = random.nextBoolean() ? sample.key() : null;
        byte[] result = executor.executeCommand(sample.command(), key);
        ByteReader reader = new ByteReader(result);
        ResultCode code = ResultCode.read(reader);
        long idHigh = key != null
                ? key.getMostSignificantBits()
                : sample.command().getBookingId().high();
        boolean isLate = TimedIds.isExpired(idHigh, logTime);
        boolean isCorrect;
        if (key != null) {
            isCorrect = Arrays.equals(result, sample.result()) || (isLate && code == ResultCode.ID_EXPIRED);
        } else if (isLate && sample.command() instanceof Command.Hold) {
            isCorrect = code == ResultCode.ID_EXPIRED;
        } else {
            isCorrect = code == ResultCode.EXECUTED
                    && !sample.command().decodeResult(reader).isAccepted();
        }
        if (!isCorrect) {
            violations.add("a retry of command=%s under key=%s after ageMillis=%d has code=%s and a wrong result"
                    .formatted(sample.command(), key, logTime - sample.logTime(), code));
        }
        lateCount += isLate ? 1 : 0;
        timelyCount += isLate ? 0 : 1;
        maxAgeMillis = Math.max(maxAgeMillis, logTime - sample.logTime());
    }

    long getTimelyCount() {
        return timelyCount;
    }

    long getLateCount() {
        return lateCount;
    }

    Duration getMaxAge() {
        return Duration.ofMillis(maxAgeMillis);
    }
}
