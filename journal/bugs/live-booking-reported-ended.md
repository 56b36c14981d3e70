# A late retry was told that a live booking had ended

**Found by:** a model-run audit of earlier reports, on real processes.

**How it showed:** A hold was purchased and exchanged to another train. Six years later, with both departures still loaded, its retry got
`booking-ended` with the title "cancelled, released or expired".

**Cause:** The forward had expired. The used id that remains does not say what became of the booking, and the message claimed that it did.

**Fix:** Only the message and the manual, which now name that case. Another cause would be as wrong for the bookings that did end, and telling them
apart needs forwards without a bound. The retry is refused either way.

**Test:** None is new, since no rule changed.

**Cost:** None.
