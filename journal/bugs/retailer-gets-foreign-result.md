# A retailer could get another caller's stored result

On the binary protocol, a command with another caller's request id got that caller's receipt, before any check of the seller.

Results and request records of a retailer are now stored under an id whose low half is a SHA-256 prefix of the id and the token's name.
Only version 7 has retailers, so older logs replay unchanged. Tests: `RetailerApiTests`, `ModelAgreementTests`.

Rejected: mixing the name into the fingerprint, which lets a retailer occupy another's id; rewriting ids in the front end, which must then
recompute the keys of a keyed command; a fast hash, with which a retailer can compute an id that maps to another's.

The simulator's client drew its caller for each attempt, so its retries relied on this leak. A command now keeps its retailer.

**In the simulator's upgrades** from version 6, 10 of 41 seeds then failed `APPLIED_ONCE`: a retailer's first attempt ran in an entry without
a caller, and its retry under the scoped id. No cluster reaches that state, since every release with the role writes at least version 7.
The simulated retailer now starts with that version, as timed ids do.
