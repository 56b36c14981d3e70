package io.cinnabar.stress;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.cinnabar.engine.image.Image;
import io.cinnabar.engine.image.ImageVersion;
import java.util.concurrent.ThreadLocalRandom;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.ZZ_Result;

/** A version is copied, without a common lock, while the image's owner overwrites each of its lines. */
@JCStressTest
@State
@Outcome(id = "true, true", expect = ACCEPTABLE, desc = "The copy is exact, and so is the next version's hash.")
@Outcome(expect = FORBIDDEN, desc = "The copy has a later write, or the hash missed one.")
public class UndoLogStress {
    private static final int BLOCK_BYTES = 8 * Image.LINE_BYTES;

    private final Image image = new Image();
    private final int block = image.allocate(BLOCK_BYTES);
    private final ImageVersion version = image.capture(1);

    /** Sweeps the writes across the copy, which starts later. */
    private final int delaySpinCount = ThreadLocalRandom.current().nextInt(64);

    @Actor
    public void write() {
        for (int spin = 0; spin < delaySpinCount; spin++) {
            Thread.onSpinWait();
        }
        for (int offset = 0; offset < BLOCK_BYTES; offset += Long.BYTES) {
            image.putLong(block + offset, offset + 1L);
        }
    }

    @Actor
    public void copy(ZZ_Result result) {
        result.r1 = version.computeHash() == version.getHash();
    }

    @Arbiter
    public void observe(ZZ_Result result) {
        ImageVersion next = image.capture(2);
        result.r2 = next.computeHash() == next.getHash() && next.getHash() != version.getHash();
        image.close();
    }
}
