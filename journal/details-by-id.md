# Details are fetched by id

**Problem.** With 15 GB of state on disks of 25.6 GB, an empty replica received 17.5 GB in three transfers, and none ended. A lease pinned
all details of its snapshot, so the sources could collect nothing and had to end it. An intact replica kept its dead details beside the new
ones. Damaged details were repaired by a whole transfer, with timeouts and a stagger that had needed two fixes already.

**Decision.** A lease covers the images. Details are immutable, so any replica of the same history serves them by id. One response
has the intact records, and the ids that the source has dropped; the rest goes to another source. Transfers and repairs share that.

| Question | Chosen | Rejected, by reasoning unless stated |
|---|---|---|
| Omitted ids in a run | Gaps in the run, and a set in memory | Splitting the run at each: every part is padded to 4 KiB. |
| Trust in "released by N" | The final checkpoint is scanned for omitted ids | Trusting the source: a diverged one would leave a copy that only seems complete. |
| Details that a source drops from its buffers | A lease has the buffers of that moment written in full, at most 68 MiB | Omitting them: nearly every rejoin under load would need a second checkpoint. |
| Details that the receiver releases | Omitted once they outweigh the images | Always: the same second checkpoint. |
| The marker before collecting on the receiver | The durable gap, and a deleted manifest | A new file: a restart already handles a gap without a checkpoint. |
| Progress across an election | Each replica remembers the last point of 16 terms | Looking the entry up in the log, which has often discarded it. |
| The ids that a repair needs | Those of the stored checkpoint; if a peer has dropped one, a later checkpoint first | Those of the live state: the stored checkpoint would then lack records. |

**What failed first.**

- Details were fetched only after the digest was agreed. `transferDoesNotCopyADivergedState` waits for them before it heals its partition, so by
  then the single report was accepted. They are fetched early again, and an unverified state with omissions saves no progress.
- A read that already waited when its id was omitted was answered as skipped, not repeated. Simulator seed 150009353 showed it.
- The receiver took its spare space from the disk budget, which is 250 ms old and counts the log as discardable. The disk filled before the
  collection began. It now subtracts the log and what it has written since.

**Limits.** A crash loses the last 2 s of progress. A source that restarted from whole images reports all their lines as changed. Saved progress
is not scanned, so a diverged source's wrong omission and a crash together leave a missing record, which a read or the purge finds and repairs.
A link slower than the log can never complete a copy, so `status` reports both rates instead.

**Requests that only queue.** On a simulated link of 400 KB/s, a transfer of 824 KB received a median of 951 KB over 12 seeds. Restarting a request's timeout whenever its source
answers an earlier one lowered that to 919 KB.
