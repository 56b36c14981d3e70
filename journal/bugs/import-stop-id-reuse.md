# Renumbered stops moved a booking to other stations

**Found by** a model-run test of imports. An edition inserted a stop and shifted the ids, so a booking from Bravo to Charlie
read Airport to Bravo, and its seat sold again.

**Cause.** Trains were matched by code or name, but the importer and the replicas mapped bookings by code alone.

**Fix.** `StopMapping` is the one definition of the same call, for confirmations, conflicts and the replicas, which receive
it in `ReplaceDeparture`. A name outranks a code. A code alone counts only if the former name has left the feed and no code
is seen to change.

**Test.** `StopMappingTests`, `RandomDisruptionTests`.

**Cost.** A new opcode. An edition that both renames a booked station and renumbers stops is a conflict.
