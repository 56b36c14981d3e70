# An exchange inherited a stop code that denoted another station

- **Found by** a model-run test of the clients.
- **Symptom.** An edition renumbered the stops of a later date. A ticket from Bravo to Charlie was exchanged to that date with no stops named, and became one from Airport to Bravo.
- **Cause.** An inherited stop was identified by its code alone.
- **Fix.** If both stops have names, and those differ beyond case and accents, the exchange is rejected with `STOP_NOT_FOUND` and asks for the stops. Following the name instead was rejected, because two stations can share one.
- **Test.** `NamedExchangeTests.anInheritedStopKeepsItsName` fails without the fix. `theCallAtARepeatedStopIsKept` had used names as indexes, and now reads the indexes from the booking.
- **Cost.** An exchange onto a train whose station was merely renamed must name its stops.
