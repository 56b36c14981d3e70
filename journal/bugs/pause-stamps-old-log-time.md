# Commands that arrived during a pause ran at the log time before it

- **Found by** a model-run test of the core.
- **Symptom.** After all replicas had been stopped for 3 s, a hold was purchased 2.2 s after its expiry, and a new hold was confirmed although it had already expired. It took a race, in 8 of 35 rounds.
- **Cause.** Only a tick advanced the leader's log time, and after a pause the network threads could queue requests before the timer thread queued its tick.
- **Fix.** Before each task of the core thread, a leader whose last tick is over 50 ms old ticks first. Every request arrives as such a task, so this covers commands, forwarded proposals and reads.
- **Test.** `ConsensusScenarioTests.commandThatArrivesDuringAPauseRunsAtTheCurrentLogTime` fails without the fix.
- **Cost.** One reading of the monotonic clock for each task on the leader; not measured. A leader whose core thread is behind for a second now notices that sooner, and steps down.
