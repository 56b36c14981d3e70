# `exchange-for-hold` with earlier references never ended

**Found by.** A model-run test.

**Symptom.** A booking and a hold had each changed their train ten times. Every attempt got `outcome-unknown`.

**Cause.** `BookingFinder` kept one highest version for both chains, so the hops of the second counted as stalled.

**Fix.** It keeps one for each booking id.

**Test.** `AmendmentTests.exchangeForAHoldFollowsTwoLongChainsOfReferences`.

**Cost.** None.
