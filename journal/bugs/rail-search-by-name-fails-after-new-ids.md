# After an edition renumbered its stops, no search by name worked

**Found by.** A model-run test.

**Symptom.** The name had two codes, and was ambiguous for every date.

**Cause.** `StationIndex` required one code among all departures.

**Fix.** An equal name finds all its codes. It is ambiguous only if the matching trips of one service date have several.

**Options.** Accepting all codes on every date would return the trains of two towns with one name as if they were one.

**Test.** `TripSearchTests.nameFindsARenumberedStationUnlessBothCodesHaveTripsOnOneDate`.

**Cost.** A withdrawn train with the old code still makes the name ambiguous on its date.
