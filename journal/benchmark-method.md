# The load generator and the measurement of rejoin

## Problem

The benchmark has to offer a stated mix at up to millions of commands a second, with almost no rejections, and afterwards know exactly which bookings must exist. Its definitions must not change between versions, and where they leave room, the reading that is worse for the product is the one to take.

## Occupancy

| Option | Verdict |
|---|---|
| Each thread owns some departures | Rejected without building it. A multi-train booking would stay inside one thread's departures, so the log's dependency graph would fall into independent parts, which flatters parallel replay. |
| One shared array; set bits on a sale, clear them on a cancellation | Rejected on paper. Threads see replies in another order than the log's. Clearing after the seat was sold again leaves the model wrong until that booking is cancelled. |
| One shared array; toggle the bits in both cases | Chosen. Toggles commute, so the model is exact whenever no reply is outstanding. |

With no request in flight, 100,000 of 100,000 commands change state. Against five replicas at 50,000 commands/s on 3,600 departures, 99.5% did. The rest are holds that race on nearly full departures.

Separate client machines cannot share the array, so they do own departures, with the flattering effect above. The manual says that a booking's trains are in one shard.

## The mix

Drawing each command's type at random makes the queue of granted holds a random walk, and holds would expire in it. Instead a granted hold is purchased or released at once, each purchase earns one cancellation, and a hold fills every other slot. Measured: 40.3% holds, 27.9% purchases, 4.0% releases, 27.8% cancellations; 103 bytes for each command with 48 bytes of details for each ticket.

## Preload size

The cluster's reported size includes stored results, which a fast preload inflates and which vanish afterwards, so stopping at 2 GB would leave less. The generator fills 400 departures in its own process, sweeps them, and scales the count: 9.45 million bookings. Under load the reported size is then 2.27 GB.

The generator alone produces those bookings in 6 to 9 s. Five replicas took 52 s and 110 s, at load averages of about 50 and 70. In thread dumps of one replica during a preload, most samples of its workers were in `realloc`. A quiet machine has not been measured.

## The generator's own speed

Four threads against a session that encodes each command and makes up its result, with 72,000 departures and 9.45 million bookings. Single runs on the 32-core machine while other work kept its load average at 25 to 50, so these are lower bounds.

| Collector | Highest rate | p99 / max at 200,000/s | p99 at 1 million/s |
|---|---|---|---|
| ZGC | 1.7 million/s | 0.70 / 6.0 ms | 92 ms |
| ZGC, heap touched in advance, a minor collection each 0.5 s | 1.8 million/s | 0.35 / 2.9 ms | 1.7 ms |
| Generational Shenandoah, huge pages (while profiled) | 1.8 million/s | 0.38 / 2.9 ms | not run |
| G1, huge pages | 2.4 to 2.7 million/s | 1.2 / 5.2 ms | 3.7 ms |

Plain ZGC was the first guess and was wrong: it grew to 27 GB, and the first touch of that memory showed up as latency. It also cannot have huge pages on this kernel. The searches use G1 and six threads; the scenarios about latency use the second row. The profile is flat and consists of cache misses: a departure's layout, its id, its seats, the ledger slot and the list of cancellable bookings.

## Rejoin

- Read literally, "99.9% of the probes in 10 s" lets the window start 10 ms before the replica answers anything, and p99 lets it start during 100 ms of slow answers. So a window must start with a healthy status sample and a fast probe.
- A linearizable read of a recent booking succeeds as soon as its own segment is current, even if the rest of the backlog is not. Probes alone would therefore pass condition 2 too early. The applied index is also compared with the leader's commit index of 100 ms earlier. Polling overstates that lag by about 10 ms and one round trip.
- The criteria are strict enough that an oversubscribed machine never meets them: at a load average of 60, a replica that had caught up in 15 s found no clean window in 90 s. The run now prints which criterion is unmet, and the demo uses a window of 2 s.
- The quorum variant cannot wait for the reported instant, which is known only 10 s later. It kills at the first healthy status sample, which is never later.
- `--backlog-rate` shortens the outage in proportion to the rate. It is off by default because fewer holds and stored results expire in a short outage, so the state is larger (2.5 GB at the restart, after a backlog offered at 500,000/s), and the survivors are judged over less time.

## A checkpoint after the preload

The kill came 20 s after the preload, often before any checkpoint held all of it. An "intact" disk then received 2.6 GB instead
of 1.3 to 1.5, and rejoined in 5.3 to 8.0 s (three first cycles), and that checkpoint also fell into `latency`. A local run now
stores a checkpoint before the load starts. This changes the measurement and not the product, so figures from before it do not
compare directly. The first version requested it while another was running, and waited a minute for the periodic one.

## Missing bytes, the voting instant and failures

- `changed_bytes` was the share of bookings added or removed, times the state's size. That counted cancelled bookings, which
  need not move, and shrank with the format under test. It now has fixed sizes for the live bookings, matrices and results.
- The quorum variant kills at the first status that says "voting". A running cluster needs a trigger on each machine that
  stops, which polls the restarted replica: a remote shell would add its own delay, and is not always there.
- A failed command has no latency. Leaving it out improved the p99 of an overloaded cluster, and its own time to failure
  would do the same for a fast refusal, so it counts as the client's timeout.
- The first `restart` measured until 5 s after all replicas were back. Only 70% of its commands changed state, because the
  generator sends only holds while no replies arrive. It now measures a minute.
