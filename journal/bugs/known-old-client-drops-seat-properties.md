# Clients of 0.2.0 silently dropped wheelchair spaces

**Found by.** A model-run test.

**Symptom.** Their exchange booked an ordinary seat for a wheelchair user, and loading a definition again removed its seat properties.

**Cause.** Only a client inherits a line's options, and those of 0.2.0 decode neither options nor properties.

**Fix.** From version 8, a replica refuses `Exchange` and `LoadDeparture` on a connection whose `HELLO` has exactly the flags of 0.2.0, with a message that says to upgrade.

**Options.** A mark on the commands of new clients would refuse those of 0.3.0 too. Refusing only on trains with a layout needs a read before each such command, only to keep an old client running.

**Test.** `OutdatedClientsTests`.

**Cost.** Those clients can no longer exchange or load on any train. `Command.Exchange` by indexes inherits nothing in any release, as documented.
