# Log time lost 1% of a pause

- **Found by** `RandomClockTests`: 35 of 3,000 seeds stamped a command 1.5 to 2.2 s in the past.
- **Cause.** The first tick after a pause slewed by 1% of the whole pause, toward readings from before it. After a pause of all replicas for an hour,
  commands ran 36 s in the past for two rounds, with every clock right.
- **Wrong guesses.** Delays that add up over elections (correcting them left 29 seeds), and the tolerance of 10 s (the seeds also failed with 1.4 s).
- **Fix.** One tick slews by at most 1% of a second.
- **Test.** `LogTimeTests.pauseOfAllReplicasIsNoDrift`.
