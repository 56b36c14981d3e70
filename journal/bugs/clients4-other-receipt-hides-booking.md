# After TLS, a receipt on another departure hid a booking from its late retry

**Found by:** a model-run test of the clients, on real processes.

**How it showed:** Without TLS, `order-1` bought on one train, and 32 days later on another. After `certificate enable-tls`, the
retry of the first sale made a second booking.

**Cause:** The [lookup under the former request id](clients3-unscoped-key-sells-twice.md) ignored a used booking id if the stored result was
the receipt of a sale with that id. But an id is unique only per departure.

**Fix:** A receipt accounts only for the departures of its reference. A share, used id or forward on any other declared departure
counts as a record. Requiring the receipt to cover all declared departures is simpler, but refuses another application's sale that merely overlaps it.

**Test:** `KeyScopeTests.aReceiptOnAnotherDepartureDoesNotHideABookingId` fails without the fix.
`anotherApplicationCanSellOnTheDepartureOfAReceiptAndAFurtherOne` covers the overlap.

**Cost:** Another application's sale under an equal key is now also refused on a departure to which the first booking was exchanged.
