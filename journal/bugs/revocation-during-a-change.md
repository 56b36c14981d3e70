# `token revoke` blamed `cluster.properties` during a change of membership

It required each replica to know as many members as the cluster's directory lists. The directory lists a new replica at once, and the others only once it has connected, so
every running replica was reported, with the advice to correct a file that was right.

A replica's answer now has the ids that it knows, and the directory must list each. A new replica that has not started is still reported, since its tokens file may be old.
`MemberCommandTests.revocationDuringAChangeWaitsOnlyForTheUnstartedReplica` covers it.
