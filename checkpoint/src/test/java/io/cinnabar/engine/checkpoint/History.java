package io.cinnabar.engine.checkpoint;

import io.cinnabar.engine.SynchronousEngine;
import io.cinnabar.protocol.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A seeded log of {@link SlotMachine} commands, one in each entry, so an index is also a position. */
final class History {
    static final int KEY_COUNT = 12;

    private final SplittableRandom random;
    private final List<byte[]> commands = new ArrayList<>();

    History(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Returns the digest and the result of each key's read. */
    static List<Object> describeState(SynchronousEngine engine) {
        List<Object> state = new ArrayList<>(List.of(engine.computeDigest()));
        for (int key = 0; key < KEY_COUNT; key++) {
            ByteWriter result = new ByteWriter();
            engine.executeRead(SlotMachine.encodeRead(key), 0, 0, result);
            state.add(ByteBuffer.wrap(result.finish()));
        }
        return state;
    }

    /** Adds a command after all that have been generated, and returns its index. */
    long add(byte[] command) {
        commands.add(command);
        return commands.size();
    }

    byte[] getCommand(long index) {
        while (commands.size() < index) {
            long key = random.nextInt(1 + random.nextInt(KEY_COUNT));
            long[] keys = random.nextInt(4) == 0 ? new long[] {key, (key + 1) % KEY_COUNT} : new long[] {key};
            byte[] details =
                    new byte[random.nextInt(5) == 0 ? 0 : random.nextInt(1, random.nextInt(50) == 0 ? 5000 : 300)];
            random.nextBytes(details);
            commands.add(SlotMachine.encodeCommand(keys, random.nextInt(SlotMachine.SLOT_COUNT), details));
        }
        return commands.get((int) index - 1);
    }

    /** Returns the state after {@code index}, computed without any file. */
    List<Object> describeState(long index) {
        try (SynchronousEngine engine = new SynchronousEngine(new SlotMachine())) {
            while (engine.getPosition() < index) {
                engine.executeCommand(getCommand(engine.getPosition() + 1), 0, 0, new ByteWriter());
            }
            return describeState(engine);
        }
    }
}
