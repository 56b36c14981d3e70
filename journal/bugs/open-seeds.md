# Five seeds without progress, not fixed

Seeds 8,000,001 to 8,060,000 on 7219b7986 had five failures, all of progress. `SimulationTests` has the first two as expected failures; a change that
shifts their course makes them pass without a fix, so script them before that.

**8018233.** Replicas 1 and 5 run on restored copies, replica 4 has skipped, all disks had read errors, and the leader gave up a file of events that it could not read.
Replicas 1 and 3 then transfer a state, and `TransferGuard` waits for events that no peer supplies. Neither votes, so nothing commits for 60 s. One replica alternates between
plans to replay and to transfer. It resembles the wait beside replicas that are down, but here all five are connected. Which replica still has the events was not examined.

**8016162.** A reader restarts on an old disk, at the end of the faults. For 60 s its log skips about once a second, each skip is followed by a new plan, and it never
serves. The voters are unaffected. The cause was not examined; the further skip of 622580424 is one suspect.

**8027592.** Eight readers and a follower keep skipping. Most of those readers warn that the log grows faster than they receive, so slow links are the suspect.

**8044599.** Replicas replay a few entries again and again, three of five do not vote, and replica 1 answers no request. **8056550.** An entry does not commit. Neither was examined.
