# A move during an import sold a seat twice

**Found by** a model-run test. Trains 65 and 67 exchanged their first sections. The sales of 65 had closed by time, so the import did not
suspend it. An operator moved a passenger onto it, its replacement was rejected, and that of 67 put the same seat on sale.

**Cause.** The importer asked whether a departure was on sale, but a move also books a closed one. It also sent the two replacements
together, and each reopened its departure, so an `open-sales` on a suspended departure had the same effect.

**Fix.** Every departure that is neither withdrawn nor retired counts as able to gain bookings (`LoadedDeparture.canGainBookings`), and is
suspended. A departure that both gains and may lose a section is replaced while it stays off sale, and reopens only once all such replacements have succeeded.

| Option | Result |
|---|---|
| Only suspend more departures | Not built. An `open-sales` between the suspension and the replacement still leaves both trains with the section. |
| Refuse `open-sales` on a suspended departure | Not built. An interrupted import would leave the operator no way to sell. |
| **Suspend, replace, then reopen** | Chosen. It needs no new command. |

**Test.** `BookableDepartureTests` intervenes before each command of the import, from three initial states, with and without `open-sales`. 10 of its 42 cases fail without the fix.

**Cost.** One more read and command for each departure that moves far. If one replacement is rejected, or the import is interrupted and its
repeat has a conflict nearby, the replaced neighbours stay off sale until that is resolved. `LoadOrderTests.reopensNoSuspendedDepartureAfterAnotherHasMoved` expected such a neighbour to be on sale, and now expects it after the answer.
