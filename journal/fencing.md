# Fencing a replaced machine

**Problem.** After `replace`, a machine that came back had the same replica id and a valid certificate. Its peers
followed whichever of the two had dialled last, and the old one, with an intact disk, counted in quorums. The learned
address was held only in memory, and the dashboard showed the configured one. The manual said "make sure that the old
machine stays down", which nobody can promise of a machine that is unreachable.

The options were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| A membership entry in the log | A replica learns it only by applying the log, so one that was down accepts the predecessor until then, possibly as its leader. It must also survive checkpoints and transfers, which puts it into three formats. |
| `replace` tells each replica | It needs a running cluster and a token, and misses the replicas that are down. |
| Revoking the certificate | Needs files copied to every machine, and does nothing without TLS. |
| **A generation for each machine, exchanged in the handshake** | Chosen. |

`replace` writes a generation into the successor's configuration. Each replica holds a table of the highest generation
and its address for each id. Taking the maximum needs no agreement, so the table is simply merged on every connection.

**Why that is enough.** Two rules order the table with the consensus messages: a changed table is sent on a connection
ahead of any later message, and no message is sent while the table is not durable. The successor has an empty disk, so
it votes only after a leader that has met it has committed an `INCARNATION` entry without it. A majority of the
*others* has then stored the table. Any later quorum with the predecessor contains one of them, which either refuses the
predecessor itself, or tells the leader before its acknowledgement arrives. Until the successor has reached a replica,
the predecessor is still the only machine with that id, which is safe.

Dropping messages while the table is written would have been simpler, but would cost forwarded commands a retry. They
wait in the lane's bounded queue instead.

**Details that the first design got wrong.**

- A list of all generations in every configuration file fails when the replicas run inside the cluster directory:
  `replace` rewrites those files, and would hand the new generation to the predecessor. A machine's configuration has
  only its own.
- A stored address must not always override the configuration, or a cluster with two successors could never be moved.
  The table records the configured address beside each learned one, and an edit wins.
- A counter alone repeats if two copies of the cluster directory exist, and a clock alone can go back. The generation
  is the larger of the two.
- The generation in the hello is only a claim, so the old disk with one edited line could have fenced the successor.
  The certificate's subject now carries it.

The predecessor learns of its successor from the hello that precedes the refusal, stores that, and exits. It then refuses
to start even with no peer in reach.

**A name that resolves to 127.0.1.1.** Refusing to start would have been clear, but this is Debian's default, and the
operator has named a host that other machines must reach. With TLS on and a peer that is not on loopback, the replica
listens on all interfaces and says so.
