package io.cinnabar.peers.replica;

import java.nio.file.Path;
import java.util.List;

/**
 * The command line of a replica process.
 *
 * @param sharedMemoryDirectory the cluster's directory in memory, which is deleted with the cluster
 * @param isFirstStart true when the cluster is created; otherwise an empty {@code dataDirectory} is a lost disk
 */
public record ReplicaArguments(
        int replicaId, PortLayout ports, Path dataDirectory, Path sharedMemoryDirectory, boolean isFirstStart) {
    public static final String FIRST_START_FLAG = "--first-start";

    public static ReplicaArguments parse(String[] words) {
        return new ReplicaArguments(
                Integer.parseInt(words[0]),
                new PortLayout(Integer.parseInt(words[1]), Integer.parseInt(words[2])),
                Path.of(words[3]),
                Path.of(words[4]),
                List.of(words).contains(FIRST_START_FLAG));
    }

    /** Returns the words that every start of this replica has, which omit {@link #FIRST_START_FLAG}. */
    public List<String> toCommonWords() {
        return List.of(
                Integer.toString(replicaId),
                Integer.toString(ports.basePort()),
                Integer.toString(ports.replicaCount()),
                dataDirectory.toString(),
                sharedMemoryDirectory.toString());
    }
}
