/**
 * Other replication libraries as systems under test. This package starts and observes their local clusters.
 *
 * <p>For a peer, {@code --start-option} passes a JVM option to each replica: {@code -Daeron.yieldWhenIdle},
 * {@code -Daeron.heartbeatTimeoutMillis}, {@code -Djraft.electionTimeoutMillis} or
 * {@code -Djraft.snapshotIntervalSeconds}. {@code -Dpeers.lingerMicros} in {@code CINNABAR_JAVA_OPTIONS} sets the
 * generator's time between batches.
 */
package io.cinnabar.peers;
