package io.cinnabar.verification.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cinnabar.verification.simulation.cluster.SimulatedMachine;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;

/** Finds and damages chosen data on a simulated disk. */
final class Corruption {
    static final String METADATA_PATTERN = "metadata-\\d+";

    private static final int MAX_PART_BYTES = 200;

    private Corruption() {}

    /** Flips a bit near the start of each written file whose name matches {@code namePattern}. */
    static void flipBitInFiles(SimulatedMachine machine, String namePattern) {
        int byteOffset = 25;
        var files = new TreeMap<>(machine.getDisk().copy().files());
        files.entrySet()
                .removeIf(file ->
                        !file.getKey().matches(namePattern) || file.getValue().content().length <= byteOffset);
        assertThat(files).as("damaged files").isNotEmpty();
        files.keySet().forEach(name -> machine.getDisk().flipBit(name, 8L * byteOffset));
    }

    /** Flips a bit wherever {@code content} is stored in a file whose name starts with {@code namePrefix}. */
    static void flipBitIn(SimulatedMachine machine, String namePrefix, byte[] content) {
        Map<String, Integer> offsetsByFile = findContent(machine, namePrefix, content);
        assertThat(offsetsByFile).as("damaged files").isNotEmpty();
        offsetsByFile.forEach((name, offset) -> machine.getDisk().flipBit(name, 8L * offset));
    }

    /** Returns the offset of {@code content} in each file that has it and whose name starts with {@code namePrefix}. */
    static Map<String, Integer> findContent(SimulatedMachine machine, String namePrefix, byte[] content) {
        Map<String, Integer> offsetsByFile = new TreeMap<>();
        machine.getDisk().copy().files().forEach((name, file) -> {
            // A sector boundary may split the content, but only one of two short, adjacent parts.
            String bytes = new String(file.content(), StandardCharsets.ISO_8859_1);
            int half = Math.min(content.length / 2, MAX_PART_BYTES);
            int offset = Math.max(
                    bytes.indexOf(new String(content, 0, half, StandardCharsets.ISO_8859_1)),
                    bytes.indexOf(new String(content, half, half, StandardCharsets.ISO_8859_1)));
            if (name.startsWith(namePrefix) && offset >= 0) {
                offsetsByFile.put(name, offset);
            }
        });
        return offsetsByFile;
    }
}
