package io.cinnabar.replica;

import io.cinnabar.consensus.Raft;
import io.cinnabar.storage.file.FileSystem;
import io.cinnabar.storage.file.StorageException;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The empty file {@code clock-jumped}, present from a refusal beside a large jump of this wall clock until the replica
 * serves again. Without it, a restart of all replicas would turn the withheld step into an outage, whose limit is higher.
 */
final class ClockJumpMarker {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClockJumpMarker.class);
    private static final String FILE_NAME = "clock-jumped";

    private final FileSystem fileSystem;
    private final Executor background;
    private final Raft raft;
    private final BooleanSupplier servingCheck;
    private volatile boolean isSet;

    /** Looks for the file, with blocking I/O. */
    ClockJumpMarker(ReplicaEnvironment environment, Raft raft, BooleanSupplier servingCheck) {
        fileSystem = environment.fileSystem();
        background = environment.executors().background();
        this.raft = raft;
        this.servingCheck = servingCheck;
        isSet = fileSystem.exists(FILE_NAME);
        if (isSet) {
            raft.assumeClockJump();
        }
    }

    /** Core thread only. */
    void tick() {
        boolean isChangeDue = isSet
                ? !raft.hasClockJumped() && servingCheck.getAsBoolean()
                : raft.hasClockJumped() && raft.isClockUnsynchronized();
        if (isChangeDue) {
            isSet = !isSet;
            background.execute(this::updateFile);
        }
    }

    private synchronized void updateFile() {
        try {
            if (isSet) {
                fileSystem.create(FILE_NAME).close();
            } else {
                fileSystem.delete(FILE_NAME);
            }
            fileSystem.syncDirectory();
        } catch (StorageException e) {
            LOGGER.warn("cannot update file={}: {}", FILE_NAME, e.getMessage());
        }
    }
}
