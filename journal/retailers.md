# Retailers

## Problem

One `sell` token listed, read and cancelled another's booking, and held a whole train with four requests.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where ownership is checked | In the state machine, against the seller that a booking already stores. | In the front end, by reading the booking first: a second round trip, and nothing for the binary protocol. |
| How execution learns the role and limit | The caller that the log already records becomes `:LIMIT:NAME`. | Reading the tokens file, which differs between replicas for a while. A wrapper command or bits in the keys, which change a retry's fingerprint when the limit changes. A table in the state, whose key every hold would have to declare. |
| Reads, which have no caller | The replica rewrites `GetBooking` to `GetSellerBooking`. | Filtering the result: its rejections would already tell the version and reference. |
| What else is allowed | Lists of opcodes and routes, outside the order of the other roles. | A role between `read` and `sell`: `read` has manifests and the feed, and each new read would be open by default. |
| The limit on held seats | For each departure, counted from its expiry queue when a retailer holds. It stores nothing. | One for the cluster, which would serialize the retailer's holds on one key. |
| The rate | A token bucket on each replica. | A shared one, which needs a round trip for each request. |

Forwards and request ids are scoped too: see `bugs/retailer-sees-forward.md` and `bugs/retailer-gets-foreign-result.md`.

## The budget

One retailer's rejections [filled the memory](bugs/known-retailer-rejections-fill-memory.md). The alternatives were rejected by reasoning, not measured.

| Question | Chosen | Rejected |
|---|---|---|
| Attribution | A ledger in each partition, by retailer and rounded expiry. | An owner in each record, which only a scan of all records could sum. |
| Enforcement | At admission, against the replica's memory limit. The state machine only keeps one partition from filling. | A budget in the logged caller, which has no room left, and would have to be divided among 256 partitions. |
| The share | What all retailers leave free of a quarter of the limit, and at least 1/64 of that. | A fixed fraction, which enough retailers add up to the limit. |
| Records of opaque ids | A second account, with 24 bytes for 90 days. Beyond it timed keys still work. | One account, which would refuse a retailer for months. |

Purchases stay unlimited: seats bound their memory, and a limit on them is a commercial rule and a new setting.
