package io.cinnabar.peers.replica;

import java.io.IOException;
import java.io.OutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a replica process when it fails or when the benchmark has ended. */
public final class ReplicaLifecycle {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaLifecycle.class);

    private ReplicaLifecycle() {}

    /** Halts on an uncaught exception, and after {@code cleanUp} when standard input closes. */
    public static void superviseProcess(Runnable cleanUp) {
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
        Thread.ofPlatform().name("parent-watch").daemon().start(() -> {
            try {
                System.in.transferTo(OutputStream.nullOutputStream());
                cleanUp.run();
            } catch (IOException e) {
                haltProcess(e);
            }
            Runtime.getRuntime().halt(0);
        });
    }

    public static void haltProcess(Throwable cause) {
        LOGGER.error("the replica stops", cause);
        Runtime.getRuntime().halt(1);
    }
}
