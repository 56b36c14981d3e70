package io.cinnabar.server.runtime;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** The resident set size of a process, as Linux reports it. */
public final class ResidentMemory {
    private static final String FIELD_NAME = "VmRSS:";

    private ResidentMemory() {}

    /** Returns 0 if the process has ended, or the system has no {@code /proc}. It does not wait for a disk. */
    public static long readBytes(long processId) {
        try {
            Path statusFile = Path.of("/proc", Long.toString(processId), "status");
            String status = Files.readString(statusFile, StandardCharsets.ISO_8859_1);
            int fieldIndex = status.indexOf(FIELD_NAME);
            if (fieldIndex < 0) {
                return 0;
            }
            String kibibytes = status.substring(fieldIndex + FIELD_NAME.length(), status.indexOf("kB", fieldIndex));
            return 1024 * Long.parseLong(kibibytes.strip());
        } catch (IOException unavailable) {
            return 0;
        }
    }
}
