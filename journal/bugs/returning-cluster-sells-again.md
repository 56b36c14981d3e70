# A former majority that returned after `restore --keep-credentials` kept selling

**Found by.** A model that read the manual's known limits.

**Symptom.** With disks that were only offline, HTTP clients could buy the same seats from both clusters without end.

**Cause.** Nothing told a former replica about its successor.

**Fix.** The restored cluster's certificates name its ancestors. A replica that sees its own cluster named in a peer's verified certificate stores
`retired` and exits. That covers a former replica that dials an address of the new cluster, and `Predecessors` dials the other former addresses every
second. A former majority still sells until the first handshake, and nothing can stop one that is isolated or runs release 0.3.

**Other options.** A peer message would need a version, and its sender would have to prove the direction: otherwise the key of a former machine could
stop the new cluster. The CA's signature on the certificate proves it.

**Test.** `KeptCredentialsTests.returningReplicaIsRetiredForGood`.

**Cost.** One connection attempt a second from each new replica to each former address, until the operator deletes the list. A false
`--old-disks-erased` now stops the former cluster.
