/**
 * The deterministic simulator: production replicas on a simulated network, disk and clock, driven by one seed.
 *
 * <p>A seed draws 3, 5 or 7 replicas, each with its own scheduler, worker count, route, speed and tiny limits, and
 * clients that send every kind of booking command and read, scan snapshots, change departures under preconditions, use
 * old references, and retry with the same request ids, also after the deadline and as keyed commands. Faults last 2 to
 * 8 simulated seconds, and in a few seeds up to a minute. Timeouts are those of production.
 *
 * <h2>Tests</h2>
 *
 * <p>{@code SimulationTests} runs seeds 1 to 300 and those in {@code regression-seeds.txt}; {@code bin/test --full}
 * runs 10,000. Any change to the code changes what a seed does, so give a bug a scripted test too. These run under the
 * same invariants, most with 3 and with 5 replicas:
 *
 * <ul>
 *   <li>{@code ConsensusScenarioTests}: Uncommitted entries at a restart; acknowledgement or vote before the sync;
 *       power loss of all and restart of each majority; no majority; a stale read; clock jumps; a paused follower;
 *       draining
 *   <li>{@code ExecutionScenarioTests}: A checkpoint behind a blocked worker; different schedulers; retries after a
 *       failover and while a checkpoint loads; a burst of reads
 *   <li>{@code DiskSpaceScenarioTests}: A disk smaller than the log retention; a start without a free byte; a transfer
 *       that does not fit beside the old checkpoint
 *   <li>{@code FullDiskScenarioTests}: A full majority: cancellations that let sales resume, an election, a program
 *       that takes all blocks or inodes
 *   <li>{@code DiskScenarioTests}: A failed sync; a torn and a corrupt log; a full disk; erased and restored disks;
 *       the purge of erased details; a wrong or locked directory
 *   <li>{@code DuplicateScenarioTests}: A second process for a running replica's id
 *   <li>{@code GapScenarioTests}: A majority that needs replicas with gaps; a second skip; a leader with a gap; two
 *       gaps and two lost disks; a restored disk beside a gap; power loss in each file operation of a skip
 *   <li>{@code HealthScenarioTests}: The verdict of an idle cluster; hanging syncs on the leader and on a follower; a
 *       leader that cannot commit
 *   <li>{@code MissingDetailsScenarioTests}: Reads and exchanges of bookings whose details have not arrived; meanwhile
 *       a loss of all sources, a power loss of one or all replicas, a full disk; an erased replica
 *   <li>{@code RecoveryScenarioTests}: A transfer that spans checkpoints; power loss in each of its file operations; a
 *       crash of the replica, its busiest source or the leader in each phase of both routes; a majority that needs the
 *       recovering replica; new commands before the backlog; a source whose log reset is pending
 *   <li>{@code SlowTransferScenarioTests}: Responses slower than the stall timeout; during a transfer, nearly full
 *       sources, an overdue purge and a retirement; a gap that stays open on a full disk
 *   <li>{@code UnevenLinksScenarioTests}: One path and every path at half the log's byte rate, with the leader or a
 *       follower as the only origin; a relay that is cut off
 *   <li>{@code SiteScenarioTests}: The leader's return, one copy of the log and of the state for each site, and far
 *       witnesses. A quarter of the random seeds also have sites, which lose power and are cut off
 *   <li>{@code ReadErrorScenarioTests}, {@code ForcedVoteScenarioTests}: Unreadable files on one or all replicas, with
 *       and without a restart; skips and repairs after the loss of a majority; an image of a forced disk; a damaged
 *       log on a forced disk
 *   <li>{@code DeposedLeaderScenarioTests}, {@code SlowLinkScenarioTests}: A deposed leader whose log conflicts with a
 *       restarted replica's; a backlog over long round trips
 *   <li>{@code RepairScenarioTests}: Diverged and damaged replicas, the leader included; a crash during a repair; a
 *       read error on every replica; a diverged or damaged source
 * </ul>
 */
package io.cinnabar.verification.simulation;
