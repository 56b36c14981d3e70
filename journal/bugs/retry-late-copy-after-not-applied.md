# A call failed as "not applied", and a delayed copy was applied later

**Found by:** a model-run test of retries, with delaying proxies.

**How it showed:** A sale by names got `DEFINITION_CHANGED` for its second copy and then timed out as not applied. The
definition was reverted, and the first copy sold the seat.

**Cause:** `DEFINITION_CHANGED` and `STALE_REFERENCE` are not stored, so they stop no other copy, and `PendingRequest`
reported only the outcome of its last step.

**Fix:** After such a result, `PendingRequest` reports every failure of the call as unknown, in the Java client, on the
command line and over HTTP. A final rejection was already stored before it was returned. The copy now also expires after the
request timeout, not after 10 minutes.

**Test:** `NamedRetryTests.aFailureAfterAnUnstoredResultHasAnUnknownOutcome`.

**Cost:** Some failures are unknown although no second copy was sent.
