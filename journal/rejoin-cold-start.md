# The cost of a cold start

**Method.** The receiver has 8 cores; four sources and the generator have 4 each. TLS, 2 GB, 200,000 commands/s. The receiver is killed
4 s after its last rejoin, and transfers about 380 MB after 10 s. Variants alternate, with two runs each, so small differences mean nothing.

## Options

| Variant | Processor seconds | Voting, s | Complete, s |
|---|---|---|---|
| Before: thresholds scaled by 0.05 for four packages | 25.8, 26.5 | 1.12, 0.94 | 4.7, 4.7 |
| Without those | 25.0, 27.0 | 1.13, 1.03 | 4.7, 4.8 |
| That, and nine compiler threads from the start (T) | 23.0, 19.6, 25.0, 25.1 | 1.2 to 1.5 | 4.4, 3.8, 5.4, 4.8 |
| That, and eight times the threshold for optimizing (F) | 25.8, 22.7 | 0.98, 1.05 | 4.5, 4.2 |
| That, and a heap of 320 instead of 768 MB (H) | 23.6, 26.0 | 0.86, 0.91 | 4.4, 4.7 |
| That, and no cached profiles | 26.6, 23.2 | 1.08, 1.03 | 4.9, 4.3 |
| T and F | 22.9, 24.1 | 1.10, 1.14 | 4.4, 4.9 |
| **T, F and H** | **20.9, 20.5** | **0.94, 0.85** | **4.1, 3.9** |
| Those, with less inlining and fewer loop optimizations | 22.1, 21.8 | 1.08, 1.06 | 4.5, 4.1 |
| The first compiler alone, as a bound | 18.2, 19.6 | 0.97, 1.02 | 3.6, 3.9 |
| A standby's takeover, of 396 and 271 MB | 6.1, 7.4 | 0.11, 0.15 | 1.6, 1.8 |

Each "that" means the second row. The scaled thresholds cost the first compiler 0.6 s here, and 2.3 s of its 5.7 on a busy machine, where its queue stayed long.
The product keeps its heap of 768 MB and prefaults 320 MB of it at the start, which was not measured apart from H.

## The roofline

| Part | Processor seconds | From |
|---|---|---|
| Loading, fetching, indexes and the backlog, compiled | 6 to 7 | The takeover, whose pages the host still backed |
| First touches of about 2 GB that the host has reclaimed | about 5 | System time of 6.5 s, against 0.9 to 1.4 in a takeover |
| The first compiler; the optimizing one | 1.7; 4.4 | By thread |
| Starting the JVM, and code that is not yet optimized | about 3 | The rest |

So a new process on these machines needs about 12 s before any compiler runs, and options cannot get below 18. Twelve needs compiled
code in the cache, which JDK 25 lacks, and a smaller state.

**The sources are no limit.** They yielded for at most 0.12 s in any of the last twelve rejoins. The receiver's cores are idle for about 9 of
32 core-seconds, and its processors set the pace, so further streams and another pacer were not built.

## Untried

- A start creates one resolver thread for each connection to a named peer, and a profile showed 0.09 s of that on the core thread.
- A receiver of 8 cores has 8 background threads, all of which can block on loading. A takeover uses only half of its cores.
- Each image ends inside a huge page, so a quarter of the touched pages is unused.

## On one machine

`bench rejoin` with seeds 1 to 3 on 32 idle cores, alternated with 0.2.0. The new build has T, F, the smaller prefault, and all other changes up to 9342f4a0.

| Seconds | 0.2.0 | New |
|---|---|---|
| Rejoin | 3.30, 3.09, 3.25 | 3.28, 3.20, 3.29 |
| Serving | 2.85, 2.51, 2.66 | 2.77, 2.63, 2.73 |
| Voting | 0.95, 0.77, 1.07 | 0.90, 0.85, 0.77 |
| The receiver's processor time | 26.6, 22.1, 22.7 | 26.6, 24.7, 26.5 |
| Images verified | 2.49, 2.20, 2.34 | 1.93, 1.88, 1.92 |
| From there to the end of the backlog | 0.28, 0.25, 0.24 | 0.78, 0.68, 0.75 |
| `--outage 3s`, once: rejoin; processor time | 6.48; 48.4 | 2.71; 22.4 |
| `takeover`, once: rejoin; processor time | | 1.29; 6.1 |

**The options gained nothing here.** The images came 0.4 s sooner, and the backlog lost that again, probably because execution is optimized later.
That leaves a third question for separate machines: do T and H keep their gain with the former, lower thresholds?

Alternated on new machines, all with the smaller prefault. An asterisk marks a run in which the host stole 7 to 23 core-seconds; the others lost at most 1.

| Variant | Processor seconds | Complete, s |
|---|---|---|
| The former options | 28.2, 37.5*, 29.3 | 5.2, 9.5*, 5.3 |
| T with the former thresholds | 30.2*, 24.6*, 21.9 | 8.0*, 5.5*, 4.2 |
| T | 22.7, 20.5, 22.9 | 4.4, 3.7, 4.3 |
| **T and F** | 27.9*, 19.5, 22.4 | 6.2*, 3.7, 4.2 |

T and F stay, since a deployed replica has about 8 cores. F's own gain is only 0.5 to 0.7 s of the optimizing compiler. The former thresholds with T shorten the
backlog here too (0.7 s against 1.1 to 1.4), and delay the images as much. Having both needs compiled execution without a long queue, and is open.

## After an accelerated outage

`bench rejoin --backlog-rate 500k` with seeds 1 to 3 on 32 idle cores, alternated. It misses the same 24 million commands in 50 s, and restarts 4 s after
that load, so the shared disk is busier than in the standard run. No change between the two builds aimed at this time. All runs verified.

| Seconds | 0.2.0 | 8c7756cb |
|---|---|---|
| Rejoin | 5.80, 6.00, 3.77 | 8.85, 3.50, 13.26 |
| Serving | 4.79, 4.76, 3.11 | 8.27, 2.93, 6.71 |
| Voting | 1.42, 0.96, 0.95 | 1.44, 0.96, 0.85 |
| From the first byte to the last image | 2.69, 3.16, 1.54 | 5.24, 1.04, 4.80 |
| From there to the end of the backlog | 0.40, 0.40, 0.29 | 1.23, 0.69, 0.78 |
| From there to the last details | 1.32, 1.61, 0.94 | 1.78, 1.22, 3.77 |
| The receiver's processor time | not reported | 41.5, 26.5, 40.9 |
| The feed's events are complete | | 30.6, 24.9, 30.9 |
| Survivors' worst second, % | 93, 91, 95 | 72, 98, 83 |
| Received, as a multiple of the missing bytes | 1.82, 1.82, 1.81 | 1.82, 1.80, 1.72 |

The new build's median is worse, and three runs that vary this much cannot say why. Its two slow runs had slow survivors too, which fits a slow
phase of the disk, to which the feed's files add, and sources that then yield. Neither was recorded.

The fastest run had these phases in sequence. The bounds are estimates.

| Phase | Seconds | Bound |
|---|---|---|
| JVM and storage | 0.62 | About 0.35, the best start in `rejoin-startup.md` |
| Connecting and planning | 0.22 | A few round trips |
| From the plan to the first byte | 0.29 | One commit, and the sources' hashing of their dirty lines |
| Images | 1.04 | 0.7 to 1.2 to read 1.25 GB of chains, which can begin at 0.6 |
| Details, beside a backlog of 0.69 | 1.22 | 0.3 to 0.5 to write about 500 MB |
| Checkpoint | 0.04 | One sync |

Details wait for the last image only because their ids come from the images. Fetching them beside the images is the largest gain in sight, and was not built.

## A regression after the replica is complete

`bench rejoin`, seeds 1 to 3, alternated on 32 idle cores. All runs verified.

| | bd396e42 | dc9d951f |
|---|---|---|
| Rejoin, s | 3.54, 3.57, 3.42 | 5.21, 13.02, 8.97 |
| The replica's own `complete`, s | 3.48, 3.49, 3.34 | 4.20, 3.30, 3.41 |
| Survivors' worst second, % | 98, 96, 94 | 96, 70, 85 |
| p99, ms | 14, 13, 13 | 29, 110, 35 |

The time is lost after `complete`. The suspect was the fetch of the missed events, which ends after about 26 s; [the causes](rejoin-stalls.md) were others.
