package io.cinnabar.benchmark.scenario;

import io.cinnabar.benchmark.metrics.EpochClock;
import io.cinnabar.benchmark.metrics.Interval;
import io.cinnabar.benchmark.metrics.Timeline;
import io.cinnabar.benchmark.metrics.Window;
import io.cinnabar.benchmark.rejoin.RejoinMeter;
import io.cinnabar.benchmark.report.Report;
import io.cinnabar.protocol.admin.ReplicaStatus;
import java.time.Duration;

/**
 * Shows that a replica's acknowledgements count from the instant at which it reports so. A minority of the others
 * stops then, which leaves a bare majority that commits only with that replica.
 */
final class QuorumProof {
    /** Excludes replies to commands that the stopped replicas had acknowledged. */
    private static final Duration CHECK_DELAY = Duration.ofMillis(200);

    private static final Duration CHECK_DURATION = Duration.ofSeconds(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

    private QuorumProof() {}

    /**
     * Waits until the replica that was started at {@code startNanos} votes, and checks the sales after the stop.
     *
     * @param term the leader's term before the restart
     * @param minorityStop returns once the minority has stopped
     */
    static Report prove(
            BenchmarkRun run, RejoinMeter meter, long startNanos, long term, Duration timeout, Runnable minorityStop) {
        EpochClock.waitUntil("the replica reports that it votes", timeout, POLL_INTERVAL, () -> {
            run.getObserver().requireNoCrash();
            return meter.isVotingSince(startNanos);
        });
        long votingNanos = EpochClock.getNanos();
        minorityStop.run();
        long stopNanos = EpochClock.getNanos();
        run.getSeries().recordEvent(stopNanos, "minority_killed");
        ReplicaStatus replica = meter.getLatestStatus().orElseThrow();
        EpochClock.sleep(CHECK_DELAY);
        long commitIndex = run.getObserver().fetchLeaderStatus().commitIndex();
        long checkNanos = stopNanos + CHECK_DELAY.toNanos();
        Window window = run.waitForWindow(checkNanos, checkNanos + CHECK_DURATION.toNanos());
        ReplicaStatus leader = run.getObserver().fetchLeaderStatus();
        long commandCount = run.getTimeline().summarize(window).getThroughputCount();
        boolean haveCommitsContinued = commandCount > 0 && leader.commitIndex() > commitIndex;
        long salesNanos = run.waitForSales();
        long electionCount = run.getObserver().fetchLeaderStatus().term() - term;
        if (!haveCommitsContinued || electionCount > 1) {
            run.getWorkload()
                    .getViolations()
                    .add("a majority that needed the voting replicaId=%d had commandCount=%d after electionCount=%d"
                            .formatted(replica.replicaId(), commandCount, electionCount));
        }
        Interval sinceVoting =
                run.getTimeline().summarize(new Window(votingNanos - Timeline.INTERVAL_NANOS, salesNanos, 0));
        return new Report()
                .putValue("quorum_commits_continued", haveCommitsContinued)
                .put("quorum_elections", electionCount)
                .put("quorum_longest_gap_ms", EpochClock.toMillis(sinceVoting.getLongestGapNanos()))
                .put("quorum_second_share", window.toRate(commandCount) / window.offeredRate())
                .put("quorum_stop_seconds", EpochClock.toSeconds(stopNanos - startNanos))
                .putValue("quorum_stop_before_complete", !replica.health().isComplete());
    }
}
