# `POST /v1/departures` ran under the key of a `PUT`

**Found by** a model-run test of the HTTP API.

**Symptom.** After a `PUT` of one departure with a key, a list that began with that departure got 200 under the same key, and loaded the others.

**Cause.** The first item shares the request id and fingerprint of the `PUT`, and only a list [stored its checksum](api-batch-key-reuse.md).

**Fix.** A `PUT` with a key stores the checksum of a list of one. It answers with its own result whether or not that succeeds, so a key whose `PUT` was cut off
in between, or came from an earlier build, still admits such a list.

**Test.** `IdempotencyKeyTests.theKeyOfAPutLoadsNoFurtherDeparture` fails without the fix.

**Cost.** One more round trip and one more stored result for such a `PUT`; not measured.
A model-run check found another: if a `PUT` of its first item reuses the key of a list of 0.1, that list's retry gets 422, [as after other reuses](fence-hides-former-receipt.md).
The fix stays, because the bug that it replaces loaded departures and needed no upgrade.
