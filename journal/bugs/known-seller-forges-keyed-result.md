# A seller's stored result answered another's first request

**Found by** a model-run test on real processes.

**Symptom.** A `sell` token bought and cancelled under the request id that another's key `order-1` yields. The other's first request got that receipt, so two receipts had one seat.

**Cause.** The id is a public hash, and the binary protocol accepts any request id.

**Fix.** From format version 8 each record shows whether a replica derived its id or a caller chose it, and a request finds only records of its own kind or of an earlier version. See [the design](../key-owners.md).

**Test.** `KeyOwnerTests.aResultUnderTheComputedRequestIdAnswersNoKey`, `DerivedIdTests`.

**Cost.** None in memory: the origin takes spare bits. A result that was forged before `upgrade finalize` still counts.
