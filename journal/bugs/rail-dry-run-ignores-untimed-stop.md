# A dry run moved passengers that the move then refused

**Found by.** A model-run test.

**Symptom.** The target had no times at the boarding stop, and had left the next one. A dry run also never predicted `BOOKING_TOO_LARGE`.

**Cause.** `MoveTarget` had its own rule for leaving a stop, and knew only the booking's lines on the source.

**Fix.** It uses `StopTimes`, and checks the limits of a booking against all its lines.

**Test.** `MoveReportTests`.

**Cost.** A dry run reads each booking that has several departures.
