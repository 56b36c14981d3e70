# Choosing between replay and transfer

## Problem

An outage of 3 s took 12 s to recover from, longer than one of 120 s. The planner refused to move more than four times the
missed log, so the replica replayed the 4.5 million commands since its last checkpoint. Checkpoints are 42 s apart at
200,000 commands/s, so the local log matters more than the outage.

Figures are single runs on the 8-core machines of `rejoin-network.md`, with the standard load.

## What each route costs

A replay loads the heads in 1 to 2 s. It then executes 100,000 to 400,000 commands/s while details load, because
compactions wait for the disk, and 1.7 to 2.1 million/s afterwards.

| Outage | Commands since the checkpoint | Replay | Transfer, and state bytes |
|---|---|---|---|
| 1 s | 5.4 million | | 6.1 s, 962 MB |
| 3 s | 4.5 to 7 million | 9.3, 9.9, 9.9 s | 5.1 s, 895 MB; 6.4 s, 436 MB |
| 3 s, link of 140 MB/s | 4.6 to 8.1 million | | 7.5, 8.3, 8.9 s; 511 to 741 MB |
| 30 s, link of 140 MB/s | 9.7 million | | 10.6 s, 928 MB |
| 120 s | 29 million | 25.0 s | 8.3 s, 1,223 MB |
| 35 s, link of 100 MB/s and 50 ms | 10.7 million | | 21.7 s, 1,122 MB |
| 600 s, link perhaps slowed | | the log is gone | 16.1 s, 2,551 MB |

A transfer wins wherever the checkpoint is more than a few seconds old, so the planner now counts commands since the
checkpoint, and the loading of details. It still refuses to move over half of the state for a missed log under a tenth of
that. The share was a quarter at first, with which a 25 s outage without a checkpoint replayed for 12 to 23 s. No route
reaches 3 s on these machines.

## Measured rates

A new process has measured nothing, so it starts from typical rates, and reviews a transfer by its real rate.

- **The first review misfired.** After 1.5 s it saw the 30 MB/s of uncompiled code, changed to a replay, and took 14 s
  instead of 6.
- **So did the second**, after 3 s and at twice the estimate, on an overloaded machine: 21 and 23 s instead of about 8. A
  replay is short of processors too. The factor is now 4, which also implies a quarter of the bytes.
- **Two of four answers looked like a lost majority.** When the other handshakes were slow, the planner assumed that the peers
  could not commit, and chose a replay. A status now says whether its sender has just seen a commit.

## Other traffic, at a fifth of the size

Five replicas and the generator shared one 8-core machine, with 400 MB of state, 40,000 commands/s and 1.5 million missed.
That is too few cores for good times, but shows cliffs. The first cycle had no checkpoint yet, so every transfer moved the
whole state, and these runs say nothing of deltas. All verified.

| Variant | Serving s: first cycle; empty disk |
|---|---|
| Standard | 6.7; 7.4 |
| Uniform | 7.3; 7.7 |
| One train gets 50% | 22.9 (the second misfire); 7.2 |
| 80% of bookings on several trains | 9.3; 8.1 |
| Hot set that moves every 10 s | 8.6 |
| 4 KiB of details, 5,000/s | 5.2; 5.0 |
| 128 KiB of details, 500/s | 3.5; 3.0 |
| 110,000/s | 10.0; 8.1 |
| Two replicas at once | 21.2 (the same misfire); 8.1 |
| Busiest source crashes | 6.9 |
| The replica crashes again | 11.0 |
| Old disk, leader and quorum together | 8.9 |

With the factor of 4, and a checkpoint after the preload, the hot train's first cycle served after 3.7 s. A run without
details served after 5.5 s. Two replicas at once, on separate machines, ended after 8.9 and 10.9 s.

The table's last run lasted 211 s, because an old disk first waits for two checkpoints. That explains the earlier run that was
stopped after 200 s without output.

## Other traffic, at full size

Three clusters, A to C, of five 8-core machines ran side by side, with TLS, at `b1e5493`. The state is 2 GB, the outage 122 s
and the disk intact. Each row is one run of `bench rejoin --cluster`, and all verified. A cliff would be twice the standard
run's cost for each missed command or each byte moved.

| Cluster | Flags | Missed commands | Rejoin, s | Received, GB | s/GB | Survivors' worst second |
|---|---|---|---|---|---|---|
| A | None | 24.4 million | 9.0 | 1.34 | 6.7 | 97.8% |
| A | `--skew 0` | 24.4 million | 14.3; serving after 11.5 | 2.68 | 5.3 | 97.9% |
| A | `--hot-train-share 0.5` | 24.4 million | 9.8 | 0.98 | 10.0 | 98.7% |
| B | None | 24.4 million | 13.1 | 1.37 | 9.6 | 98.4% |
| B | `--multi-train-share 0.8` | 24.4 million | 9.1 | 2.65 | 3.4 | 89.8% |
| B | `--hot-set-period 20s` | 24.4 million | 19.1 | 1.93 | 9.9 | 97.8% |
| B | The same, repeated | 24.4 million | 9.5 | 1.78 | 5.3 | 97.4% |
| C | None | 24.4 million | 11.3 | 1.42 | 8.0 | 96.9% |
| C | `--details 0`; the seats hold only 1.1 GB | 24.4 million | 6.6 | 0.75 | 8.8 | 97.3% |
| C | `--details 4096 --rate 10k` | 1.2 million, 3.5 GB | 7.0 | 1.30 | 5.4 | 94.4% |
| C | `--details 131072 --rate 800`, at `7edbb55` | 98,000, 3.5 GB | 5.9 | 1.02 | 5.8 | 98.4% |

There is no cliff. The highest ratios are 1.6 for each command, with uniform traffic, which changes the whole state, and 1.5 for
each byte, with the hot train, which moves few bytes. The last two rows compare by bytes only, since their commands are 28 and 350
times as large.

- **The moving hot set's first run** lost 2 to 3 of the receiver's cores to its host during the transfer. The second did not.
- **The first run with 128 KiB never met the criteria**, although the replica had caught up after 6.7 s. The benchmark was at
  fault: its probes asked one connection for 262 MB/s of details, and their p99 was 1.3 s even before the kill. They now read at most
  32 KiB/ms. In that run a healthy follower also fell 77 MB behind three times, while the leader's host withheld two cores.
  Neither happened in the second.

## Outage lengths, at full size

The same machines and commit. Short outages are consecutive cycles of one run.

| Cluster | Outage | Route | Commands since the checkpoint, millions | Rejoin, s | Received, MB |
|---|---|---|---|---|---|
| A | 1 s | Transfer, chosen | 5.6; 6.3 | 5.7; 6.8 | 684; 950 |
| A | 1 s | Replay, forced | 3.4; 4.1 | 4.7; 7.4 | 43; 68 |
| A | 3 s | Transfer, chosen | 10.1; 10.4 | 19.2, serving after 7.2; 7.5 | 975; 1,188 |
| A | 3 s | Replay, forced | 7.9; 8.5 | 9.9; 10.2 | 103; 99 |
| B | 1 s | Transfer, chosen | 3.9; 4.9 | 9.9; 7.3 | 724; 943 |
| B | 3 s | Transfer, chosen | 8.5; 9.5 | 9.3; 13.4 | 973; 1,252 |
| A | 600 s | Transfer; the log is gone | Over 120 | 14.3 | 2,743 |
| B | 122 s, two replicas at once | Transfer, chosen | 28 | 10.8; the other caught up after 8.9 | 1,396; 1,375 |

A transfer after an outage of 1 s moves about 15 times the bytes of a replay, which looked like a wrong choice. The forced replays were
no faster, although their checkpoints were 2 million commands younger, so the planner is unchanged. It underestimates both routes:
a transfer's bytes by a factor of 1.3 to 2.6, and a replay takes 1.2 to 1.8 s for each million commands.

In the cycle of 19.2 s the replica lagged by under 100 ms from 7.2 s on. Seven spikes of 50 to 120 ms in the latency of all commands
fell in the next 12 s, while its host withheld up to 2.6 cores from the replica. The probes' limit was 55 ms.

## Counting the local log again

With images, the planner compared only the missed log with the state. After an outage of 3 s it replayed up to 3.2 million commands of its
own log in a cold JVM: 14.3 s and 60 processor seconds, against 5.3 s and 26 for a forced transfer. A takeover has the same problem: its first
run, on a busy machine with 100 MB of state, had its images after 0.3 s and replayed until 4.9 s.

- **The cost** of a byte of log is 8 bytes of state in a new process. The runs above give about 10 (35 ms/MB against 3 ms/MB). A state that is
  still in memory keeps the former rule, since a transfer would discard it.
- **The log is kept** if it lacks little, so the replica votes at once and stays a complete copy. Takeovers on separate machines, with 278 and
  131 MB of local log, voted after 107 and 145 ms and were complete after 1.6 and 1.8 s.
- **Missing nothing is no reason to replay.** The leader's tail can arrive before the peers' answers, and the first version then replayed. A simulated test showed it.
- **The rule assumes a fast link.** Reviews by a measured rate misfired twice (above), so there is only a timeout: a slow replay's time.
- **The sources sample** about 1,000 lines of each image. Counting all took 3.8 s on an overloaded machine. The estimates for those two takeovers
  were 383 and 263 MB, and 396 and 271 MB moved.
