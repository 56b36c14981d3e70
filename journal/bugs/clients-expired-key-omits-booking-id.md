# `key-expired` omitted the booking's id

**Found by** a model-run test on real processes.

**Symptom.** After `enable-tls`, the refusal of an expired key had only the generic text.

**Cause.** The expiry of a lookup under a former id counted as a record, and the next lookup failed outside the code that adds the id.

**Fix.** An expired lookup is a miss. The replica then reads the booking under each id that the key can have had, and names the one that exists, or else the current one.

**Test.** `KeyScopeTests.anExpiredKeyNamesItsBookingInAnyScope`.

**Cost.** One read for each such id, only for an expired key.
