package io.cinnabar.storage.file;

/** The injected end of the process that uses a {@link MemoryFileSystem}. Only tests and simulators catch it. */
public final class SimulatedCrashException extends RuntimeException {
    private static final long serialVersionUID = 1;

    SimulatedCrashException(String operation, String path) {
        super("simulated crash in " + operation + " of file=" + path);
    }
}
