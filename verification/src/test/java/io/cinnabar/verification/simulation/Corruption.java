package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.storage.file.MemoryFileSystem;
import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/** Damages chosen data on a simulated disk. */
final class Corruption {
    private Corruption() {}

    /** Flips a bit wherever {@code content} is stored in a file whose name starts with {@code namePrefix}. */
    static void flipBitIn(SimulatedMachine machine, String namePrefix, byte[] content) {
        int flipCount = 0;
        for (Map.Entry<String, MemoryFileSystem.FileImage> file :
                machine.getDisk().copy().files().entrySet()) {
            // A sector boundary may split the content, but only one of its halves.
            String bytes = new String(file.getValue().content(), StandardCharsets.ISO_8859_1);
            int half = content.length / 2;
            int offset = Math.max(
                    bytes.indexOf(new String(content, 0, half, StandardCharsets.ISO_8859_1)),
                    bytes.indexOf(new String(content, half, half, StandardCharsets.ISO_8859_1)));
            if (file.getKey().startsWith(namePrefix) && offset >= 0) {
                machine.getDisk().flipBit(file.getKey(), 8L * offset);
                flipCount++;
            }
        }
        assertThat(flipCount).as("damaged files").isPositive();
    }
}
