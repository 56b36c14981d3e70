package io.cinnabar.server.config;

import io.cinnabar.client.SettingsFiles;
import io.cinnabar.transport.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads and issues the numbers that order the machines of one replica id. That of a formatted replica is 0. */
public final class Generations {
    private static final String KEY = "generation";

    private Generations() {}

    /** Returns the generation of the machine whose directory this is. */
    public static long readOwn(Path replicaDirectory) throws IOException {
        return readFile(replicaDirectory.resolve(ClusterFormatter.CONFIGURATION_FILE));
    }

    /** Returns the last generation that was issued for {@code replicaId} from this cluster directory. */
    public static long readLatest(Path clusterDirectory, int replicaId) throws IOException {
        return readFile(resolveFile(clusterDirectory, replicaId));
    }

    /**
     * Records a new generation and returns its configuration line. The clock orders those from different copies of the
     * cluster directory, and the record orders those from one copy even if the clock is set back.
     */
    static String issueNext(Path clusterDirectory, int replicaId) throws IOException {
        long generation = Math.max(readLatest(clusterDirectory, replicaId) + 1, System.currentTimeMillis());
        String line = KEY + "=" + generation + "\n";
        PrivateFiles.writeFile(resolveFile(clusterDirectory, replicaId), line);
        return line;
    }

    public static Path resolveFile(Path clusterDirectory, int replicaId) {
        return clusterDirectory.resolve("generation-" + replicaId + ".properties");
    }

    private static long readFile(Path file) throws IOException {
        return Files.exists(file)
                ? Long.parseLong(
                        SettingsFiles.readProperties(file).getProperty(KEY, "0").strip())
                : 0;
    }
}
