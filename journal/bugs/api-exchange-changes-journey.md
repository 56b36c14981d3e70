# An exchange changed a passenger's stations

**How it showed:** A booking for a train's whole route, exchanged without `from` and `to`, became one for the whole route
of the new train. So did any line when the exchange changed the number of lines.

**Cause:** Stops were inherited only by lines that covered part of a route and had one counterpart. Every other line got
the default of a sale.

**Fix:** An exchange never uses that default. An omitted stop is the counterpart's or, without one, that of all replaced lines; if those
differ, the request is refused, as for a class. Taking the first `from` and the last `to` of a connection was rejected, because
lines may also be a return trip or belong to different passengers.

**Test:** `NamedExchangeTests.theCallAtARepeatedStopIsKept` and `omittedStopsAreKeptIfTheLineCountChanges`.
