# A reused key did not stop `POST /v1/departures`

**Found by:** a model-run test of the HTTP API.

**How it showed:** Three departures under the key of an earlier load of one got 200, and two of them were created.

**Cause:** Each item had its own request id and fingerprint, and all were submitted at once.

**Fix:** The first item runs alone, and a reused key there ends the request with 422. A checksum of the whole list is then
stored under one more derived id, which catches a list that differs only later. The items' fingerprints are unchanged, so
retries from before the upgrade find their results.

**Test:** `IdempotencyKeyTests.aReusedKeyLoadsNoDeparture`.

**Cost:** Three round trips instead of one for a load with a key, and two without. Not measured.
