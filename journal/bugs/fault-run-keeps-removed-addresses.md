# `verify faults --membership` kept the addresses of removed voters

- **Found by** `verify faults --readers 2 --membership --seconds 150 --seed 900001`, which ended with a timeout before its audit. With `--seconds 60` it passed.
- **Cause.** `FaultCluster` read `client.properties` once. Running clients follow a change, but the final checks of the readers and the archive create new ones, and
  seven changes had removed all five formatted voters. The replicas were not at fault.
- **Fix.** Each new client gets the current file.
- **Test.** `MembershipIT` connects a new client after the last formatted voter has left.
