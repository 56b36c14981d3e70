package io.cinnabar.server.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.management.ThreadMXBean;
import io.cinnabar.protocol.Bytes;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Feeds seeded mutations of a valid input to a parser. {@code -Dfuzz.count=N} sets how many. */
public final class Fuzzer {
    private static final int INPUT_COUNT = Integer.getInteger("fuzz.count", 3000);
    private static final int[] BOUNDARY_VALUES = {0, 1, -1, 0x7F, 0xFFFF, 1 << 28, Integer.MAX_VALUE, Integer.MIN_VALUE
    };

    /** Far below what a length field can claim, so a parser that trusts one fails. */
    private static final long MAX_ALLOCATED_BYTES = 16 << 20;

    @FunctionalInterface
    public interface Parser {
        void parse(byte[] input) throws Exception;
    }

    private Fuzzer() {}

    /** Checks that every mutation is accepted or fails with one of {@code refusalTypes}, and that some fail. */
    public static void fuzzParser(byte[] validInput, Parser parser, Class<?>... refusalTypes) {
        assertThat(catchThrowable(() -> parser.parse(validInput))).isNull();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        SplittableRandom random = new SplittableRandom(1);
        int refusedCount = 0;
        for (int index = 0; index < INPUT_COUNT; index++) {
            byte[] input = mutateBytes(validInput, random);
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            Throwable failure = catchThrowable(() -> parser.parse(input));
            long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
            boolean isAllowed = failure == null || Stream.of(refusalTypes).anyMatch(type -> type.isInstance(failure));
            if (!isAllowed || allocatedBytes > MAX_ALLOCATED_BYTES) {
                throw new AssertionError(
                        "allocatedBytes=%d and failure=%s for input=%s"
                                .formatted(
                                        allocatedBytes, failure, HexFormat.of().formatHex(input)),
                        failure);
            }
            refusedCount += failure == null ? 0 : 1;
        }
        assertThat(refusedCount).isPositive();
    }

    private static byte[] mutateBytes(byte[] original, SplittableRandom random) {
        byte[] bytes =
                Arrays.copyOf(original, random.nextInt(8) == 0 ? random.nextInt(original.length + 8) : original.length);
        for (int remaining = random.nextInt(1, 4); remaining > 0 && bytes.length > 0; remaining--) {
            int offset = random.nextInt(bytes.length);
            switch (random.nextInt(4)) {
                case 0 -> bytes[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                case 1 -> bytes[offset] = (byte) random.nextInt();
                case 2 -> {
                    int sourceOffset = random.nextInt(bytes.length);
                    System.arraycopy(
                            bytes,
                            sourceOffset,
                            bytes,
                            offset,
                            random.nextInt(bytes.length - Math.max(offset, sourceOffset)) + 1);
                }
                default -> {
                    if (offset + Integer.BYTES <= bytes.length) {
                        Bytes.putInt(bytes, offset, BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)]);
                    }
                }
            }
        }
        return bytes;
    }
}
