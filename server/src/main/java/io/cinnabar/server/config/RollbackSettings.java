package io.cinnabar.server.config;

import io.cinnabar.storage.file.RuntimeDirectory;

/**
 * How a start decides whether its disk was rolled back.
 *
 * @param assumesRollback treats every start as one from a copy. That also makes a volume snapshot safe that is restored
 *     after a reboot, so turn it on where operators restore those. It is off because a restarted majority then needs an
 *     answer from every replica to resume sales. See {@code journal/restored-disks.md}.
 */
public record RollbackSettings(RuntimeDirectory runtimeDirectory, boolean assumesRollback) {
    public static final RollbackSettings DEFAULT = new RollbackSettings(RuntimeDirectory.DEFAULT, false);
}
