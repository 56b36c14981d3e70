/**
 * Raft without I/O, threads or clocks.
 *
 * <h2>Flow control</h2>
 *
 * <ul>
 *   <li>A new commit index is sent at once to a follower that has a client waiting for it. The others get it with the
 *       next entries, or within two ticks.
 *   <li>A follower whose acknowledgements are over 100 ms behind the commit index gets one request per heartbeat
 *       interval, so that headers do not fill a slow path. A majority holds the commit index, so it never waits. Nor
 *       do 16 KiB of entries, a commit that the follower's clients await, or a follower that rejoined within the last
 *       500 ms.
 *   <li>Raft holds only a tail of the log, in memory. A follower behind the leader's tail gets heartbeats. It skips
 *       ahead, or pulls committed entries or a snapshot from its peers (recovery). Once it is within half of
 *       {@code maxCacheBytes} of the last entry, the leader stops evicting, so that the follower finds the tail where
 *       the last heartbeat reported it.
 * </ul>
 *
 * <h2>Elections</h2>
 *
 * <p>Every election starts with a pre-vote, which a replica refuses while it hears from a leader. When the leader's
 * connection closes, the followers start at once, 10 ms apart in the order of their ids. A pause of the local process
 * counts as at most 100 ms toward any timeout. A replica whose log has synced nothing for a second does not campaign.
 *
 * <ul>
 *   <li>Transfers its leadership: On request, and when the followers have committed for a second without a sync of its
 *       own disk
 *   <li>Steps down: A majority has not answered a heartbeat within a second, even if responses to earlier ones still
 *       arrive, as on a congested link
 *   <li>Steps down, and does not campaign for 1.5 s: Nothing has committed or caught up for 2 s, and its peers could
 *       form a majority without those that answer but do not acknowledge
 * </ul>
 *
 * <p>The last two limits rise to three times the fastest round or commit of the term, so a cluster that is always slow
 * keeps its leader.
 *
 * <p>The waits of an election, including its grace period, double with each election since the last commit, up to 16
 * times. A voter's wait starts when its vote is durable, and grows by twice the time of a metadata write. Elections
 * were tested with round trips of up to 2.5 s and syncs of up to 2.5 s, where they take tens of seconds.
 *
 * <h2>Established log time</h2>
 *
 * <p>After an election, and when its wall clock jumps ahead by over 1 s as after a suspension, the leader serves only
 * once log time is established: one of these upper bounds on the true time must be at most 10 s ahead of it.
 *
 * <ul>
 *   <li>The highest fresh reading of a majority of wall clocks that agree within 10 s, or are not ahead of log time:
 *       One of them is right
 *   <li>An earlier established log time, plus the time since on a running replica whose wall clock has not jumped
 *       ahead: That process has lived through the interval. So one wrong clock stops nothing, also in a bare majority
 *   <li>The same on a leader whose wall clock has jumped, if the clocks of a majority with it showed that time before
 *       and still do: A suspension would have had to stop all of them
 * </ul>
 *
 * <p>A step beyond the {@link io.cinnabar.consensus.StepLimit} is withheld, and log time is not established meanwhile.
 *
 * <p>Without one, every replica refuses commands and reads with {@code CLOCK_UNSYNCHRONIZED}. That takes an outage or
 * suspension of all replicas, after which no majority of right clocks runs. After a restart, a clock that is over a
 * minute behind the last entry is proven wrong, and a step needs one clock less.
 *
 * <p>With a bound, the leader still waits for connected replicas whose clocks could complete a step: for 200 ms, or 5
 * s if the bound or a majority is over 1 s ahead. A leader whose clock keeps jumping within one round trip transfers
 * its leadership.
 *
 * <ul>
 *   <li>A time daemon slews a clock by more than 1%: Log time follows the median rate of the running clocks, or the
 *       slower of two. Where no majority decides, those within 1 s of log time are preferred, so a correction shifts
 *       it by about 1 s at most
 * </ul>
 *
 * <h2>Restarts</h2>
 *
 * <ul>
 *   <li>{@code PROBING}: Entered when: The disk looks intact. Ends when all peers have answered, or a majority has and
 *       the grace period is over. Counts in quorums: No.
 *   <li>{@code STALE}: Entered when: The disk is empty, damaged or a copy, or a peer has seen a higher counter. The
 *       flag is synced before any log write and survives crashes. A replica whose state is damaged or has diverged, or
 *       that has lost its metadata, stays stale until a transfer has replaced its state. Damaged details that a
 *       running replica finds do not make it stale. Counts in quorums: No.
 *   <li>{@code UNCONFIRMED}: Entered when: The probe found nothing, or the replica has a gap. A late answer can still
 *       make the replica stale. Counts in quorums: Yes; see rule 2.
 *   <li>{@code UNCONFIRMED_COPY}: Entered when: The disk is a copy, all peers have answered and none has seen a higher
 *       counter. A whole cluster can therefore move to new disks. Counts in quorums: Yes; see rules 2 and 3.
 *   <li>{@code CONFIRMED}: Entered when: The replica has no gap, and has caught up (rule 1) or synced the log with
 *       which it won an election. Counts in quorums: Yes.
 * </ul>
 *
 * <ol>
 *   <li>Catching up. Each start has a random incarnation id. When the leader sees a new one, it forgets that
 *       follower's acknowledgements and fixes a join index: its last index, or for a stale follower that of a new
 *       {@code INCARNATION} entry. The follower is confirmed once that index is committed and it durably holds the
 *       state through it.
 *   <li>Unconfirmed votes. If a candidate's majority depends on an unconfirmed replica, it waits for all answers or
 *       for the grace period, and loses if any voting replica refuses. A voter whose log is more recent sends the
 *       missing entries with its refusal. After the election the candidate appends them, uncommitted and in place of
 *       any conflicting uncommitted entries of its own, and campaigns again.
 *   <li>Votes from copies. If its majority depends on a copy, every replica must answer, with an unchanged restart
 *       epoch. A copy's answer counts only once its probe is complete, since it refuses nothing before.
 *   <li>Erased votes. A replica's restart epoch changes when it starts, becomes stale or answers a new probe. A vote
 *       counts only if the voter's epoch is the same as in the pre-vote, so a quorum cannot combine an erased vote
 *       with a later one.
 * </ol>
 *
 * <h2>Membership</h2>
 *
 * <p>The membership is not in the log. Like the term it is in the metadata, and so durable before any later message or
 * log write; every message carries it, and a replica adopts a newer one, ordered by the term that stamped it and then by
 * its version. No skip, snapshot or truncation affects it. {@code membership.pml} checks these rules.
 *
 * <ol>
 *   <li>Elections, commits, reads, skip points and probes need a quorum: a majority of each side while joint. Only a
 *       voter campaigns, and it gives up when it sees a newer membership. A leader answers one by stamping its own.
 *   <li>A leader appends an entry when it stamps a membership with its term. The membership is established once a quorum
 *       without gaps has acknowledged that entry. Only then may the leader change the quorums, or remove ids.
 *   <li>The joint phase begins when every target voter is confirmed and complete, and has stored a counter of each of
 *       the others. A learner advances its counter like a voter. The phase ends when a majority of them is complete again.
 *   <li>A probe that has not ended starts its grace period again under a newer membership. A copy needs the answers of
 *       all voters of both sides, and again after each newer membership.
 *   <li>The table of claims is stored before a new membership is; {@code membership-fence.pml} checks this.
 *   <li>The old voters' clocks decide log time until the new voters alone are a quorum. The joint phase does not begin
 *       while most of theirs are over 10 s ahead.
 * </ol>
 *
 * <h2>A forced disk</h2>
 *
 * <p>{@code force-vote} lets a disk vote whatever counters its peers have seen, so each force works for one disk only.
 * It has a random id, for which the first start stores a random start id. Probes and counter updates spread these
 * records, and a peer stores them before it answers. Each counter also carries its replica's wall time. A forced disk
 * is stale in these cases:
 *
 * <ul>
 *   <li>It is a copy, or an earlier release forced it: The disk itself
 *   <li>Its force has ended: the disk has caught up or was forced again, the force has two start ids, or another disk
 *       of the replica has learned of it and counted: Any peer with that record
 *   <li>Its replica has counted at a later time than that of the disk: Any peer that witnessed that counter
 * </ul>
 *
 * <p>Only the last case exposes a force that no peer has a record of. It needs a witness that ran beside the successor
 * for two counter intervals (400 ms), and relies on the clock. A clock that is behind can also make a new force stale.
 * The disk then stores the peers' time, so a second {@code force-vote} succeeds. {@code force.pml} and
 * {@code successor.pml} check this.
 *
 * <p>A forced start verifies its checkpoint and its log. If they yield no state, the replica votes and stays forced,
 * and no peer skips because of it, until a transfer has supplied one. With an empty log it does not campaign, unless it
 * is the only replica, so the leader is a disk that has stored a membership.
 *
 * <h2>Forks</h2>
 *
 * <p>A {@link io.cinnabar.protocol.wire.Lineage} identifies a committed log. {@code fork.pml} checks these rules.
 *
 * <ol>
 *   <li>The transport compares the lineage in a hello before it uses anything else of that peer, and repeats the hello
 *       ahead of the next message when a term is added. So no message needs a point of its own.
 *   <li>A replica adopts the lineage of a peer that trusts its disk, and a stale replica that of any peer. It then
 *       discards the uncommitted entries that contradict it. A stale replica supplies no data.
 *   <li>A restart forgets the adopted part that the log has not reached, since a forced vote may abandon it. It stays if
 *       it came with a membership or a new generation, or while the replica was stale. A force ends that too,
 *       and an intact replica that knows of one gives that part up for a peer that continues its log.
 *   <li>A leader proposes only after its first entry is committed, and a replica stores a new term of its lineage before
 *       it writes later entries.
 *   <li>A replica gives its data up when a quorum of its own membership reports commits in another history, or any peer
 *       does if its disk was empty at the start.
 *   <li>A forked voter that trusts its disk and has a later log time counts as a refusal under rule 2 of the restarts.
 * </ol>
 *
 * <h2>One process for each replica id</h2>
 *
 * <ul>
 *   <li>An intact disk, with the highest claim that it knows: Continues that claim's epoch, with the next start count.
 *   <li>An empty, damaged, rolled-back or copied disk: Begins a new epoch when it hears a leader, or when all peers
 *       have answered a copy. It then catches up under a new incarnation, or probes again. A forced disk begins one at
 *       once.
 *   <li>A higher claim: Treats an intact disk as a copy, since that claim's process may have voted. Any other disk,
 *       unless forced, becomes stale.
 *   <li>A higher claim that names it as its predecessor: Exits with an error that gives the other process's address.
 * </ul>
 *
 * <p>A process stores its claim before it announces it, and a peer sends nothing until it has stored a new epoch. So a
 * copy counts only after a majority of the others refuses the original, and the rest cannot complete a quorum with the
 * original. {@code fence.pml} checks this.
 *
 * <h2>The skip point</h2>
 *
 * <ol>
 *   <li>The point. Each acknowledgement says whether its sender has a gap. The skip point is the highest entry of the
 *       leader's term that a majority has acknowledged while voting and without a gap. The leader counts itself only if
 *       it has no gap.
 *   <li>Spreading. A skip point never expires. Every append request carries the highest that the leader knows. After a
 *       restart, a replica knows the end of its own gap.
 *   <li>Skipping. A follower whose log holds the point commits through it and discards nothing. Any other may skip,
 *       while a peer without a gap has committed more than its last entry, so that the longest log survives even the
 *       loss of a majority: it syncs the leader's term, resets its log together with a durable gap marker, and only
 *       then acknowledges. A copy, a forced disk and a replica that awaits a repair do not skip. A stale replica may,
 *       and stays stale.
 *   <li>With a gap, a replica acknowledges, votes, leads and serves its committed entries. It serves no state, and
 *       discards entries only by skipping again.
 *   <li>Closing. A durable checkpoint at or above the point closes the gap. Until then the replica is not
 *       {@code CONFIRMED}, even as the leader.
 * </ol>
 *
 * <ul>
 *   <li>Commits need a replica with a gap: Sales continue. The skip point stands still, so a replica that returns later
 *       pulls the entries after it.
 *   <li>All replicas restart: Only the ends of open gaps are known as skip points, until a majority without gaps has
 *       acknowledged an entry.
 *   <li>A majority of the disks is lost: The remaining replicas may all have gaps, which then cannot close.
 * </ul>
 */
package io.cinnabar.consensus;
