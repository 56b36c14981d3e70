# Five seeds without progress

Seeds 8,000,001 to 8,060,000 of release 0.3.0 had five failures, all of progress. Any change to the code shifts a seed's course, so each has a scripted test instead.

| Seed | Symptom | Cause, fix and test |
|---|---|---|
| 8018233 | Two transfers waited for events, with all five replicas connected | [The wait for events](known-transfer-waits-for-events.md) |
| 8016162, 8027592 | Readers never served | [Voters starved them](core-cut-off-voter-starves-reader.md) |
| 8044599 | A replica answered no request | [A gateway lost its payloads](core-site-gateway-drops-commands.md) |
| 8056550 | An entry did not commit | [A leader could not establish log time](core-unsynchronized-leader-keeps-leadership.md) |

The first guesses were wrong. The trace names no replica, so the voters' skips were taken for the readers', and slow links and the further skip of 622580424 were suspected.
