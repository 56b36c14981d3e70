# Safe defaults

Every warning in the manual was read again with one question: can the default give a wrong result, lose data or leak it?

## Changed

| Former caveat | Consequence | Now |
|---|---|---|
| Erased details stay until the log wraps and garbage forces a rewrite | On a quiet cluster a checkpoint file might never be rewritten. | A daily purge; see below. |
| Erase an exchanged booking with its earlier references too | With only the current one, a copy stayed in the state, and so in every backup. | Leaving a departure compacts that part's details. A flag for the next sweep would be cheaper, but needs a bit in the format. |
| Retry with the same token | After a rotation, a retry got a new booking id and bought twice. | A random UUID has no scope. Only tokens with the new prefix behave so: changing the ids of old tokens would double the retries that cross the upgrade. |
| A withdrawn train stays on sale | Seats on a cancelled train; a renamed train sold twice. | The import stops until the operator chooses. Closing by default would let an incomplete feed close a day's trains. |
| Pass the same flags to every import | A forgotten `--compositions` gave every train 408 default seats. | The import stops. So does one whose compositions lack a train. |
| The first start records an AOT cache | A replica stayed down for 20 to 60 s after an upgrade or a JDK update. | It records a minute later, at nice 19. The recorder peaked at 2.0 GB, so the kernel is told to kill it first. |

## Kept

| Caveat | Why |
|---|---|
| A key that is reused on other departures is a new request | It cannot sell twice. The booking id comes from the key, so any common departure rejects it as a duplicate. Otherwise the client asked for other seats, and gets them once (`InventoryApiTests`). |
| Loopback clusters have no tokens | Any other address turns on TLS and tokens. A machine that is shared with untrusted users needs `--tls`. |
| Sales never close, and departures never retire | Both are the operator's policy, and retiring deletes bookings. |
| `force-vote`, `bench --cluster`, `--details TEXT` | Each is an explicit choice. |

## The purge

| Option | Verdict |
|---|---|
| Delete log files by the age of their first entry | Not built. A recycled file keeps old sectors while it is a spare and in its unused end, so there is no strict bound. |
| Mark every existing file as expired once a day | Chosen. The log's writer moves through the spares, expired files are deleted instead of recycled, and each checkpoint rewrites an eighth of the state. It costs one write of the state a day. |

Expired checkpoint files have a budget of their own, since on a busy cluster new garbage would use up a shared one. An
empty file's name records the last complete purge, so restarts cannot postpone it.

## Missing credentials

A loopback replica whose `security/` was removed started without TLS, and served details without a token. A line in
`cinnabar.properties` would miss clusters that enabled TLS later or were formatted by 0.1, so the marker is a file in
the data directory, written by `format` and by the first start with TLS. It is lost only with the data that it protects.

## A retry on a full disk

At the memory limit, a retry finds its stored result through a lookup entry in the log. That was not built for a full
disk: the replica cannot tell a retry from a new sale beforehand, so every refused sale would use up the reserve.

## File readers

The 11 CSV inputs, both properties files, the tokens, the PEM files and an HTTP body were read in 10 to 62 variants each.

| Found | Fix |
|---|---|
| `499.0` for a service in `calendar_dates.txt`, or that file with zero bytes, put 31 cancelled departures on sale. | Errors. An unknown id that resembles no known one stays a warning, because filtered feeds have such rows. |
| A blank line or a trailing space made the tokens file invalid, so a running replica would keep a revoked token. | Accepted. |
| A quoted `cluster-id` gave "UUID string too large". | The message names the key and the value. |
