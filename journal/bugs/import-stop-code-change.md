# A change of station codes conflicted with every booking

**Found by** a model-run test of imports. A bus stop that shared a station's `stop_code`, or new ids under the same names,
made an unchanged timetable unloadable.

**Cause.** Bookings were mapped by code, and the code depends on the other rows of `stops.txt`.

**Fix.** Bookings follow [`StopMapping`](import-stop-id-reuse.md), and the changed code is printed. How a code is chosen
stays as it was, since another rule would change the codes of loaded departures.

**Test.** `StopMappingTests.keepsABookingWhenOnlyCodesOrOnlyNamesChange`,
`TrainIdentityTests.recognizesRenumberedStopsByName`.

**Cost.** None.
