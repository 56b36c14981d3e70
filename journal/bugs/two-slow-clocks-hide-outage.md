# Two slow clocks hid an outage from four of five replicas

**Found by** a model-run check of recorded histories, on real processes.

**Symptom.** After an outage of 20 s, four replicas returned, with one clock 20 s slow and one an hour slow. A hold was purchased 17 s after its expiry.

**Cause.** A clock far behind the log was disregarded only if the other readings were no majority. Here they were three, whose lowest was taken, and a step needed three clocks ahead.

**Fix.** Each clock that the log proves wrong lowers the number of other clocks that can be wrong, and `LogClock.selectStartReading` selects by that rank. The new leader's first
wait for clocks applies the same rule, because the deciding reading may arrive after the election. Applying it for the whole term was rejected: with one more wrong clock than
the guarantee allows, a running cluster would step forward, which retires departures.

**Tests.** `LogTimeTests.clockThatIsBehindTheLogDoesNotHelpSlowOnesToHideAnOutage` fails without the fix, for 5 and 7 replicas. Its counterpart shows that fast clocks step nothing.

**Cost.** That wait, at most 5 s, now also occurs in this case. A deciding replica that returns after it is [the known limit](../../docs/guarantees.md#outside-the-fault-model) of slow clocks.
