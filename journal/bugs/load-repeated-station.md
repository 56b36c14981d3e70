# A load that added or removed a call at a booked station shortened the booking

**Found by:** a model-run audit of earlier reports, on real processes.

**How it showed:** A-B-X-C had a booking from A to X. After `PUT` of A-X-B-X-C it ended at the first X, and its seat sold again from B to X.
Removing the first of two calls moved a booking to the second.

**Cause:** The n-th call with a code was matched to the n-th new one. [Imports were fixed](import-repeated-station.md), but loads kept the
rule because it was documented.

**Fix:** From format version 6, `StopMatcher` matches the calls of a repeated code only between the same stops, and counts them as removed if their
number or order there changes. The first version lacked the order, and a model-run check moved a shuttle's booking by removing its first call and appending one. Times were rejected as evidence: they are optional, and a load may change all of them. Rejecting every changed count
would also refuse a route that is only extended back to its origin. A station that has one call in both definitions may still change its order, as an operator's rerouting.

**Test:** `RepeatedStopTests`, which also pins the rule of version 5. The model has the rule in another form.

**Cost:** A load whose added call no stop separates from a booked one is rejected. Time was not measured; sales do not run this code.
