# An import dropped a departure's quotas

**Found by** a model-run test. A renumbered train without bookings became a new departure, and its quotas stayed on the withdrawn one.

**Cause.** Quotas did not count as an operator's change.

**Fix.** The importer reads each departure's quotas, and counts them as a manual change. From version 8, an import's condition that a departure is empty also fails
if it has got a quota since the comparison. A flag in the list of departures would save that read, but changes a reply that the clients of 0.3.0 decode.

**Test.** `BookableDepartureTests`, three cases with quotas; `ModelAgreementTests`.

**Cost.** A third read for each compared departure. A departure with quotas needs a decision to lose its first or last stop. After `upgrade finalize`, the importer of 0.3.0
reports a conflict where it would have dropped quotas.
