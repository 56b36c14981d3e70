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

## Other traffic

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
