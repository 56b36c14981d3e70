# Sites

## Problem

Five replicas in three data centres worked, but knew nothing of them. After the clients' site returned, the leader never came back (p99 of 70 ms
instead of 29), every follower got its own copy of the log over the link between sites, and each returning replica fetched the whole state
over it. The grace period was 200 ms at any distance.

## Where a site is recorded

| Option | Result |
|---|---|
| A list of all sites in each replica's settings | `replace` to another site would outdate the other lists. Not built. |
| In the member table, like the address | Durable and gossiped, but a site guides only routes and timing, and the table has no round trips or progress. Not built. |
| **Each replica announces its own, with its rank** | Chosen. One message also measures the round trip and carries the rejoin's stage. Ranks form one order even while settings differ, so two leaders cannot hand over to each other in turn. |

A replica without a site sends no request, so such clusters have the same messages and timeouts as before.

## The leader

Ranks order campaigns, and never a vote. The leader hands over only to a peer that calls itself eligible: complete, voting and in reach of a
majority. Without the last condition, a site that reaches only the leader would cost an election at each offer.

## The log

The existing relay sends one copy to each remote site. The gateway stays until another path is better. Choosing the least backlog for each payload
would alternate between equal paths and reorder payloads, and would retry a dead gateway every 250 ms, at the cost of a timeout for its whole site.

## Rejoins

- **One nearest source** would saturate it, and **all sources** fill the link between sites. Remote sources are added while the received bytes lag a
  straight line that ends at 5 s. The source's pacer still yields to its own clients, which then brings the remote ones in.
- **Failed:** using remote sources whenever no local request was in flight. One idle moment of the local source let each
  remote one fill its window: 1.33 copies crossed in the simulator, and 1.11 with processes. Local sources now count as working until they have
  been idle for 200 ms.
- **A returning site takes turns.** Splitting the partitions between its replicas would end sooner, but a replica serves only a whole snapshot. The turn
  applies to transfers alone: a replica that replays across a gap does not store that log, so its peer would wait for nothing.
- **Failed:** deciding the turn only before a transfer. Two processes that started together planned 62 ms apart, before they had heard each other,
  and 1.92 copies crossed. Now the higher id cancels a transfer that is under 2 s old. Waiting for unheard peers instead would delay every rejoin
  beside a replica that is down, and only narrow the race.

## Timeouts

A restarted replica has not measured the witness that matters, which is the one that has not answered. So peers report their longest round trip, and a
peer that was never measured counts as 100 ms away. Election timeouts follow the median report, because a first sample can include a peer's start.

**Failed:** scaling the configured timeouts, which the backoff of elections then doubles up to 16 times. A simulator seed elected nobody for 60 s. The
distance is now added after the backoff. These are the simulated seconds until commits resume, as median and maximum of 40 seeds, after the links of
seven replicas slow down, one stops and three restart:

| One-way delay | No sites | Scaled | Added |
|---|---|---|---|
| 60 ms | 2.7, 2.8 | 2.7, 2.8 | 2.7, 2.8 |
| 250 ms | 4.2, 4.2 | 45.1, 45.6 | 8.0, 11.0 |
| 532 ms | 14.6, 20.7 | 31.1, 50.1 | 15.9, 28.2 |

What remains is the longer wait for the replica that is down, which is the purpose.

That change first left the leader's wait for its quorum unscaled. At a round trip of about 1 s each election then succeeded without a backoff, and each
leader stepped down: four terms in 30 s in all of 16 seeds, and none since that wait follows the distance too.

The leader's window did not follow the distance either. In one seed of 7,000 with sites, the followers outside a site with a majority were limited by it,
and skipped 515 times without ever staying complete. With a window that grows by itself for each 10 ms, up to fourfold, they skipped 4 times. The limit is
now threefold, to stay below a connection's queue.

## Measurements

`bench sites --read-share 0.1` at 200,000 commands/s and 2.2 GB, on 32 idle cores, with 10 s measured before the loss, and before the window grew. The first
run was stopped by a timeout during its verification, so it is unverified and lacks the last figures.

| Figure | Target | Outage of 120 s | 30 s | 30 s |
|---|---|---|---|---|
| p99 of commands, of reads, ms | 20 | 25.1, 22.8 | 23.0, 20.2 | 26.1, 20.9 |
| Log into site b, over that into the single replica of c | 1 | 1.01 | 1.01 | 1.01 |
| Gap at the loss, ms | 700 | 789 | 750 | 765 |
| Worst second after it | 0.95 | 0.96 | 0.98 | 0.98 |
| Both rejoins ended, by their logs, s | 10 | 9.8 | 9.5 | 6.7 |
| Copies of the state between sites | 1.2 | 0.98 | 1.13 | 0.97 |
| All five were full members, s | | | 35.6 | 29.6 |

After their rejoins, both replicas spent over 20 s on [fetching events](bugs/events-fetched-a-block-per-round-trip.md), which is fixed. The scenario then
looked for the leader's return too late to measure its gap, and now watches for both. On a loaded machine that gap was 177 and 208 ms, against a target of 100. With 100 MB of state and a lighter load on the machine, it was 66 to 139 ms in five runs.

In two runs on an overloaded machine, the client [shed commands](bugs/short-slowdown-sheds-commands.md) at the site's return, which is fixed.
