# A source's own sales come first

## Problem

With two replicas down and an empty one recovering, the sources sold 38% of the offered load. Their pacer ramped between 1 GiB/s,
205 MiB/s and 48 MiB/s, with nine constants. Its rates were absolute, so on a link below 48 MiB/s for each source it did nothing,
and its first GiB yielded only to eight times the normal latency.

The skip point removes part of the load: an empty disk takes the live log from the leader, so sources no longer read that log from
their disks afterwards. It also makes a slower transfer cheaper, since a replica with an intact disk already votes.

## Options

All use one signal, the source's commit latency over its normal one, which rises whether disk, link or cores are short.

| Option | Rule |
|---|---|
| None | Two tasks at a time, unpaced |
| Ramp | The pacer of 0.1.2 |
| **Gate**, chosen | Unpaced up to twice the normal latency, 24 MiB/s above it. That floor still moves 2.5 GB from four sources in 30 s. |
| Halving | Every 50 ms, half the rate just used if the latency is above twice the normal, else a quarter more; the same floor |

## A saturated link

Five replicas and the generator shared a loopback interface that `tc tbf` limited to 1,200 Mbit/s, with a queue of 200 ms. One
cluster ran 16 rejoins of an empty disk, with the options in turn: `bench rejoin --state 400MB --rate 20k --backlog 40000 --disk empty
--route transfer`. The machine's 32 cores were overloaded by other work (load average 58 to 79), so the normal p99 was 17 to 104 ms.

| Option | Survivors' worst second, % | Their p99 during the rejoin, ms | Complete and voting, s |
|---|---|---|---|
| None | 78, 76, 82, 79 | 245, 266, 227, 252 | 5.5, 5.9, 8.3, 9.0 |
| Ramp | 72, 82, 71, 82 | 293, 225, 228, 240 | 7.0, 8.0, 11.0, 9.6 |
| **Gate** | **86, 82, 88, 85** | **184, 198, 185, 190** | 5.6, 8.3, 10.3, 8.0 |
| Halving | 80, 82, 87, 82 | 213, 202, 199, 180 | 5.8, 9.1, 11.8, 7.8 |

The ramp protected sales no better than no pacing. The gate had the best worst second in every round, and the fewest constants.
**It misses the targets of 95% and twice the normal p99.** The likely cause is that the receiver's first windows, 14 MB, are in the link's queue
before any source has seen a slow commit; and the four floors together are two thirds of this shared link.

## What failed

The same comparison without the limit on the link, where disk and cores are short, showed nothing: the other work on the machine moved
the normal p99 between 17 and 279 ms, and the worst seconds were 84 to 96% without pacing and 73 to 94% with it. The gate's effect on
disk and cores is therefore unmeasured, and so is the case of two replicas down.
