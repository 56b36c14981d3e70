# A revoked token received later events

**Found by** a model-run test on real processes.

**Symptom.** A request that waited for events returned a sale from 5 s after the revocation.

**Cause.** The token was checked for the last time before the handler started.

**Fix.** It is checked again before each response, each part, and each command of a move of passengers. The connection's timer closes it meanwhile.

**Test.** `HttpServerTests.withholdsWhatARequestReadsAfterItsTokenIsRevoked`.

**Cost.** One comparison of references for each response. A command whose token is revoked while it runs gets 401 with an unknown outcome.
