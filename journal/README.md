# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. The figures are those
of their time; [performance](../docs/performance.md) has the current ones. Entries that speak of heads and parts describe the
state layout of release 0.1, which [images](state-images.md) replaced.

[`bugs/`](bugs) has one file for each bug that a test found: its symptom, cause, fix, test and cost.
[`repro-changes/`](repro-changes/README.md) has the changes to the scripts that first showed them.

## Design

- [What the design takes from prior work](research.md)
- [Decisions that shape every module](architecture.md)
- [Design reviews](design-review.md)
- [Splitting `server`](module-split.md)

## Consensus and storage

- [A history has an identity](history-identity.md)
- [Only independent states are witnesses](independent-witnesses.md)
- [Wall clocks alone cause no large step of log time](limited-clock-steps.md)
- [Disk quotas](disk-quotas.md)
- [Restart rules](restart-rules.md)
- [Restored and re-owned disks](restored-disks.md)
- [Merging the remaining disks offline](salvage.md)
- [Established log time](established-log-time.md)
- [Membership: the model](membership.md)
- [The skip point](skip-point.md)
- [Failover and log time](failover-and-log-time.md)
- [Log format and write path](log-format.md)
- [Checkpoint layout, pacing and loading](checkpoint-store.md)
- [Checkpoints as chains of lines](checkpoint-chains.md)
- [Details in files](details-store.md)
- [A bound on disk use](disk-bound.md)
- [The interval between checkpoints, and their stall](checkpoint-interval.md)
- [The stall at the end of a checkpoint](checkpoint-stalls.md)
- [Stalls and the tail on one machine](tail-latency.md)
- [What limits throughput on one machine](shared-disk.md)
- [Backup, restore and replacing a machine](backup.md)
- [The change feed and the export](change-feed.md), and [the archive](archive.md)
- [Fencing a replaced machine](fencing.md)
- [Converting the data of release 0.1](migration.md)
- [Bytes written for a command with tickets](bytes-written.md)
- [A full disk costs time, not a process](full-disk.md)
- [A large state on finite disks](large-state.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Sites](sites.md)
- [Read replicas](read-replicas.md)

## Execution

- [Events spill from the heap](spilled-events.md)
- [Segments and snapshots](segments-and-snapshots.md)
- [The state as 256 deterministic images](state-images.md)
- [Schedulers](schedulers.md)
- [Scheduling over partitions](partition-scheduling.md)
- [Storing results for retries](deduplication.md)
- [Tables without a stored index](tables.md)
- [The layout of a departure](inventory-layout.md)
- [Remembering bookings that ended or moved](ended-bookings.md)
- [Trains that have left](departed-trains.md)
- [The list of departures](departure-list.md)
- [Scans of a snapshot](snapshot-scans.md)
- [The cost of a command](execution-cost.md)
- [The cost of a command in an image](execution-in-images.md)
- [One handler for each operation](operation-handlers.md)
- [Throughput and the tail on one machine](peak-throughput.md)
- [Timed ids](timed-ids.md)

## Recovery

- [Recovery: pulling the log or the state from all peers](recovery.md)
- [The baseline](baseline.md)
- [A transfer at the speed of the disk](rejoin-transfer.md)
- [Starting a replica quickly](rejoin-startup.md)
- [The key of the AOT cache](aot-cache-key.md)
- [Rejoin on separate machines](rejoin-network.md)
- [Sending only the records that changed](rejoin-delta.md)
- [Choosing between replay and transfer](rejoin-planner.md)
- [Rejoin with a large state](rejoin-large-state.md)
- [Lagging followers](lagging-followers.md)
- [What each mechanism of a rejoin gains](rejoin-mechanisms.md)
- [The structure of a rejoin](rejoin-structure.md)
- [When a rejoin skips](rejoin-skip.md)
- [A source's own sales come first](rejoin-survivors.md)
- [The first rejoins with images](rejoin-images.md)
- [Fetching details by id](details-by-id.md)
- [The measurements of release 0.1.2](release-0.1.2-figures.md)
- [Measurements that later ones replaced](figures-before-0.2.0.md)
- [The cost of a cold start](rejoin-cold-start.md)
- [A rejoin under overload](rejoin-overload.md)
- [A standby process](standby.md)
- [Stalls after a rejoin](rejoin-stalls.md)

## Requests and interfaces

- [A key belongs to its caller](key-owners.md)
- [The request path under load](request-path.md)
- [The write path on the new state layout](write-path.md)
- [Client batching and retries](client-retries.md)
- [Many clients](many-clients.md)
- [Connections between replicas](peer-transport.md)
- [Uneven links](uneven-links.md)
- [Names and the command line](names-and-command-line.md)
- [Retries of requests by names](keyed-requests.md)
- [One record for retries](retry-records.md)
- [Timetable import](timetable-import.md)
- [The HTTP API and monitoring](http-api.md)
- [One health verdict](health-verdict.md)
- [Blocked log output](blocked-output.md)
- [Confirming a revoked token](token-revocation.md)
- [Disruptions](disruptions.md)
- [Search](search.md)
- [Partial refunds and changes](partial-changes.md)
- [Fare quotas](quotas.md)
- [Seat properties and compartments](seat-properties.md)
- [Retailers](retailers.md)
- [An importer that stores facts and asks two questions](import-facts-and-questions.md)
- [The standard workload over HTTPS](http-peak.md)

## Verification and measurement

- [Where the time goes](where-the-time-goes.md)
- [The deterministic simulator](simulator.md)
- [Checking histories of real processes](history-checking.md)
- [The independent check of release 0.3.0](release-check.md)
- [The load generator and the measurement of rejoin](benchmark-method.md)
- [The peers](peers.md)
- [Assumptions, defaults and races](assumptions.md)
- [A deployment from the manual alone](deployment-trial.md)
- [Limits on memory, descriptors and the heap](resource-limits.md)
- [Safe defaults](safe-defaults.md)
- [Contradictions in the manual](manual-contradictions.md)
- [The time of the full test suite](test-time.md)
- [Leads that the fixes had not tried](untried-leads.md)
- [An earlier measurement of what the fixes cost](cost-of-fixes.md)
- [The measurements of release 0.3.0](release-0.3.0-figures.md)
- [Measurements of earlier releases and builds](earlier-measurements.md)
