# An exchange ignored the order of `line_numbers`

**Found by:** a model-run test of the HTTP API and the command line.

**How it showed:** With `[1, 0]`, each new train was sold for the other line's stops.

**Cause:** The numbers were parsed into a set, and the replaced lines were paired in ascending order.

**Fix:** HTTP and the command line pass a list to a new overload of `NamedInventory.exchange`, which pairs by its index and
refuses a repeated number. The overload with a set stays ascending. Stored fingerprints hold only a mask and cannot change,
so a key that is reused with another order and the same lines returns its first result.

**Test:** `StrictInputTests.anExchangePairsLinesInTheOrderOfTheirNumbers` and
`SaleCommandTests.exchangePairsLinesInTheOrderOfTheOption`.

**Cost:** None known.
