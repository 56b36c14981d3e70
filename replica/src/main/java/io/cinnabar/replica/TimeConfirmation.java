package io.cinnabar.replica;

import io.cinnabar.consensus.Raft;
import io.cinnabar.protocol.admin.AdminRequest;
import io.cinnabar.storage.file.FileSystem;
import java.util.concurrent.TimeUnit;

/**
 * Passes an operator's confirmation of the time to {@link Raft#confirmTime}. It is an admin request, or the empty file
 * {@code time-confirmed-MILLIS} of a command that gives old data to a stopped replica. The file can stay: it only
 * {@linkplain Raft#setRestoreTime shortens the outage} before its time, which log time then passes.
 */
public final class TimeConfirmation {
    private static final String NAME_PREFIX = "time-confirmed-";

    private TimeConfirmation() {}

    /** Durably confirms {@code wallMillis} in the data directory of a stopped replica. */
    public static void writeFile(FileSystem dataDirectory, long wallMillis) {
        dataDirectory.listFiles().stream().filter(TimeConfirmation::isFileName).forEach(dataDirectory::delete);
        dataDirectory.create(NAME_PREFIX + wallMillis).close();
        dataDirectory.syncDirectory();
    }

    /** Lists the data directory, with blocking I/O. */
    static void register(ReplicaRegistry registry, FileSystem dataDirectory, Raft raft) {
        dataDirectory.listFiles().stream()
                .filter(TimeConfirmation::isFileName)
                .mapToLong(name -> Long.parseLong(name.substring(NAME_PREFIX.length())))
                .max()
                .ifPresent(raft::setRestoreTime);
        registry.registerAdminAction(
                AdminRequest.Action.CONFIRM_TIME, minutes -> raft.confirmTime(TimeUnit.MINUTES.toMillis(minutes)));
    }

    private static boolean isFileName(String name) {
        return name.matches(NAME_PREFIX + "\\d{1,18}");
    }
}
