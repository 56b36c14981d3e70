package io.cinnabar.server;

/**
 * How the process of a {@link Server} has come to run its replica.
 *
 * @param uptimeMillis the JVM's uptime from which the status counts the replica's start
 * @param hasStandby whether a second process is expected to wait beside this one
 */
public record StartMode(long uptimeMillis, boolean hasStandby) {
    public static final StartMode NEW_PROCESS = new StartMode(0, false);
}
