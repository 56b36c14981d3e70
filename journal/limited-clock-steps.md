# Wall clocks alone cause no large step of log time

**Problem.** A model-run test set two of three wall clocks a year ahead for 3 s. Log time followed, a departure with paid bookings retired, and sales stayed closed,
since log time loses only 1%. One bad time server is enough for that, and so is one start of a single replica.

**Decision.** `StepLimit` withholds the part of a step that no monotonic clock has counted: above 15 minutes while a process has run since log time was established, and above two days
otherwise. Requests are refused until the clocks are corrected, or `confirm-time` names a time within 15 minutes of theirs.

| Option | Result |
|---|---|
| Ignore a step that the monotonic clocks contradict | Rejected: a suspension of all machines stops those clocks too, and expired holds would sell. |
| Keep retired bookings for a grace period | Rejected: sales would still be closed, and timed keys expired, for as long as the clocks were ahead. |
| Confirm without naming a time, or take the command's own clock | Rejected: that machine usually has the same time server. |
| Confirm every time up to the named one | Rejected: a mistyped year would switch the limit off. |
| Store the confirmation in the log | Not possible before the step, since nothing is appended meanwhile. It is kept in the leader's process, and the command repeats it. |
| Keep the evidence of a jump in memory only | A restart of all replicas, an operator's likely reaction, then took a step of up to two days. A replica that refuses beside a jump of its own clock now writes `clock-jumped`. |
| Step at the election, as before | A restarted leader would apply the limit of two days although a peer has run. A step above 15 minutes now waits for the connected voters' clocks, for at most 5 s. |

**Cost.** Availability: a cluster that was down for over two days, or suspended for over 15 minutes, needs an operator. A wrong step within the limits is still taken, and so are several in a row. A single replica refuses nothing while it runs, so its next start takes a step of up to two days.
A leader of release 0.3 takes any step.

## Not built

- **A restore that moves log time back.** Results and holds wait in queues that are ordered by time, so one entry from the future would block their reclamation, and timed ids that the step has expired could sell again.
  A backup from before the step, or an archive `--until` that time, leaves the state without either risk.
- **Stamping an entry with the acknowledgements' clocks,** against a suspension that stops both clocks of the leader. An entry's time is fixed before it is replicated, so a later one would need a second entry, and each reply a second commit.
