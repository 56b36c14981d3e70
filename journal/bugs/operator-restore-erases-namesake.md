# A restore erased a booking that was never erased

**Found by.** A model-run test.

**Symptom.** Of two bookings with one id, both lost their details.

**Cause.** The restore applied an erasure to every booking with its id.

**Fix.** `LaterErasures` follows each restored booking through the later exchanges, and erases the one on the erasure's departures: those of its
event, or of its request if the booking had ended. A departure that is retired but not reclaimed is swept; before, that failed the restore.

**Other options.** Departures in the erasure's attachment would change stored events, and not help an archive of version 7. The id of the details does
not identify a booking, since an exchange can replace them.

**Test.** `ArchiveRestoreTests`, from `erasureSparesABookingWithTheSameId` to `erasureReachesADepartureThatIsRetiredButNotReclaimed`.

**Cost.** None.
