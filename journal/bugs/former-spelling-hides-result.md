# A reused key of release 0.2.0 got another booking's reference

A sale under a key with an escape or an upper-case UUID was stored by 0.2.0, and its booking was exchanged. Another sale under
that key, on the new departure, got `duplicate-booking` or `booking-moved` instead of 422. Nothing was sold.

The lookup under the former spelling ignores results with another fingerprint, since it was written for keys that
applications shared before TLS. In the caller's own scope such a result now refuses the request.

Found by replaying random keyed requests across an upgrade. Test: `IdempotencyKeyTests`.
