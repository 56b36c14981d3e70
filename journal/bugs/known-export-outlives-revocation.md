# A revoked token kept reading an export

**Found by** a model-run test on real processes.

**Symptom.** It read 52 MB over 24 s after `token revoke` had succeeded.

**Cause.** Further parts were produced without a check of the token.

**Fix and test.** Those of [the waiting request](clients-revoked-token-reads-events.md). The token then read 3 MB, which the sockets had buffered.
