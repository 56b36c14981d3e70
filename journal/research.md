# What the design takes from prior work

The problem: a replica that is 24 million commands behind must rejoin in seconds while the others sell 200,000
commands/s. This entry records the arithmetic and the ideas behind the first design. The papers are named for credit;
the design worked from summaries of them, not from their full texts.

## Arithmetic

- Replay at R commands/s clears the backlog in 24,000,000 / (R - 200,000) seconds: 30 s at 1 million/s, which is about
  what one thread executes, and 5 s at 5 million/s. Replay has to be parallel.
- At 100 bytes per command the missed log is 2.4 GB, more than the 2 GB state. For a long outage, moving state is
  cheaper than moving log even before execution counts. For a short one it is far dearer. Both routes are needed.
- The development machine writes 1.4 GB/s and reads 2.0 GB/s (`dd`, direct I/O, 1 MiB blocks), and syncs a 32 KiB
  overwrite in 0.16 ms. A replica may vote only on what is durable, so an empty disk costs at least 1.4 s plus JVM start.

## Ideas taken

| From | Idea | Here |
|---|---|---|
| CBASE (Kotla, Dahlin), Calvin | Commands declare keys; independent ones run at once, equivalent to the log order | The envelope's keys and part masks |
| Early scheduling (Alchieri, Dotti, Pedone) | Map keys to workers in advance | The early scheduler; it parks keys instead of threads |
| DORADD | Per-key dependency chains feed any idle worker | The late scheduler |
| CALC (Ren et al.), FASTER's CPR | A log position defines the checkpoint; the first later write preserves the old value; no barrier | Snapshots copy a segment's head on first write |
| Mendizabal, Dotti, Pedone | Run new commands beside the backlog, and load segments on demand | Commands park on absent segments and demand them |
| Dura-SMaRt, MicroRaft | Several peers send state; identical snapshots make chunks interchangeable | One marker in the log, canonical bytes |
| Rocksteady | The receiver pulls, with demanded data first, and the sender protects its own latency | Transfer and pacing |
| Crash vectors (Michael et al.), protocol-aware recovery | A restarted replica must not trust its disk; damaged is not absent | The stale flag and incarnations |
| TigerBeetle, etcd's raft | Deterministic simulation of the production code; consensus as a function from messages to actions | Executors, files and time are injected |

## Ideas left

- Speculative execution (Eve, Rex, Rolis): keys are known in advance, so rollback buys nothing.
- `fork` or double-buffered state (Zig-Zag, Ping-Pong): impractical in a JVM, or twice the memory.
- Staggered checkpoint positions: their chunks differ between peers, so a dead source's work could not move.
- An existing Raft library: those surveyed apply entries only after a whole snapshot, and fetch only from the leader.
