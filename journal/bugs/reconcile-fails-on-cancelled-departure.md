# The manual's reconciliation failed on a cancelled departure

Its `jq` filter selected every type that contains `CANCELLED`, so also `DEPARTURE_CANCELLED`, which has no booking. It printed
`Cannot iterate over null` for each one. The filter now names the four types of booking events in full.
