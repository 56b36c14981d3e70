# `POST /v1/departures` reported every refusal as `outcome-unknown`

**Found by:** a model-run test of the HTTP API and the command line.

**How it showed:** At the memory limit, a batch asked to be repeated and did not name the cause.

**Cause:** `DepartureEndpoints` replaced each failure of an item by that problem.

**Fix:** The first departure is loaded alone, so its refusal is the answer. For a later one, `memory-full` or an invalid
definition is that item's problem. A transient failure fails the request under its own type, with an unknown outcome, so that
a loader repeats it.

**Test:** `CapacityLimitTests.memoryLimitOfOneReplicaStopsGrowthOnAllUntilDeparturesAreRetired` for the first item, and
`ResultsTests` for later ones.

**Cost:** None.
