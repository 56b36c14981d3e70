/**
 * Deterministic simulator, fault harness and history checker.
 *
 * <h2>Failure scenarios</h2>
 *
 * <p>Faults of a kind that similar systems have reported.
 *
 * <ul>
 *   <li>A transfer outlasts several checkpoints: Expected: It is not repeated. Simulator:
 *       {@code RecoveryScenarioTests}. Real processes: {@code SlowReplicaIT}.
 *   <li>Power loss in each step of a transfer: Expected: The replica starts and catches up. Simulator:
 *       {@code RecoveryScenarioTests}.
 *   <li>Replicas with a gap lose power, lead or complete the majority: Expected: No acknowledged sale is lost.
 *       Simulator: {@code GapScenarioTests}. Real processes: {@code verify faults}.
 *   <li>A checkpoint begins while a worker is blocked: Expected: It is the state at its index. Simulator:
 *       {@code ExecutionScenarioTests}.
 *   <li>Replicas have different worker counts: Expected: Their checkpoints and digests are equal. Simulator:
 *       {@code ExecutionScenarioTests}. Real processes: Every {@code *IT} (digests).
 *   <li>A replica restarts with uncommitted entries: Expected: It does not apply them. Simulator:
 *       {@code ConsensusScenarioTests}.
 *   <li>Power loss of all, right after an acknowledgement: Expected: The purchase exists. Simulator:
 *       {@code ConsensusScenarioTests}. Real processes: {@code MajorityDownIT} (kill).
 *   <li>A sync of the log fails: Expected: The replica stops and names the file. Simulator: {@code DiskScenarioTests}.
 *   <li>A torn write; a flipped bit: Expected: Truncated; repaired from peers. Simulator: {@code DiskScenarioTests}.
 *   <li>A full disk: Expected: No replica exits. Sales slow, and are then refused, before a majority is full.
 *       Cancellations continue, and sales resume once their garbage is collected. Simulator:
 *       {@code FullDiskScenarioTests}. Real processes: {@code verify faults --disk-size}.
 *   <li>A site without a majority is lost: Expected: Sales continue. Simulator: {@code verify simulate}. Real
 *       processes: {@code verify faults --sites}.
 *   <li>The leader's link is so congested that a heartbeat takes a second: Expected: Another replica leads. Simulator:
 *       {@code ElectionTests}. Real processes: {@code verify faults}.
 *   <li>Paths between replicas carry half of the log's byte rate: Expected: Every replica keeps up, unless most
 *       entries are shorter than about 300 bytes: then their headers, which are never relayed, fill the path. Such a
 *       follower refuses reads, and reports the backlog in {@code lag_entries}. Simulator:
 *       {@code UnevenLinksScenarioTests}. Real processes: {@code LinkBenchmarksIT}.
 *   <li>Syncs or round trips are slow for all replicas: Expected: Elections take longer, and the leader then stays.
 *       Simulator: {@code LivenessTests}.
 *   <li>The leader cannot commit, but the others could: Expected: It steps down after 2 s. Simulator:
 *       {@code LivenessTests}.
 *   <li>A sync hangs: Expected: The replica is not ready, and a leader hands over. Simulator:
 *       {@code HealthScenarioTests}.
 *   <li>A deposed leader gets delayed responses: Expected: It answers no stale read. Simulator:
 *       {@code ConsensusScenarioTests}.
 *   <li>Retries after a failover or a restart: Expected: The first results. Simulator: {@code ExecutionScenarioTests}.
 *       Real processes: {@code verify faults}.
 *   <li>A wall clock jumps: Expected: No early expiry and no election. Simulator: {@code ConsensusScenarioTests}.
 *   <li>A follower is paused or dead during large commands: Expected: Memory stays bounded. Simulator:
 *       {@code ConsensusScenarioTests}. Real processes: {@code SlowReplicaIT}.
 *   <li>A replica returns erased, restored or overwritten in place: Expected: It helps to elect no leader that lacks a
 *       purchase. Simulator: {@code DiskScenarioTests}. Real processes: {@code LostDataIT}.
 *   <li>A wrong or shared directory; a peer of another cluster: Expected: Refused, and nothing changes. Simulator:
 *       {@code DiskScenarioTests}. Real processes: {@code WrongDirectoryIT}.
 * </ul>
 */
package io.cinnabar.verification;
