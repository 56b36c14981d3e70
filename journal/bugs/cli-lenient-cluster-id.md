# A cluster id with a missing digit was padded

**Found by:** a model's reading of the code.

**How it showed:** `--cluster-id` accepted a shortened UUID, which then named another cluster.

**Cause:** `UUID.fromString` pads and truncates groups.

**Fix:** Both parsers of `start` use the strict converter of `--request-id`.

**Test:** `ClusterIdTests`.

**Cost:** None.
