# A second call at a station shortened a booking

**Found by** a model-run test of imports. An edition added an earlier call at the booking's last station, and the booking
then ended there.

**Cause.** The n-th call with a code was mapped to the n-th new one.

**Fix.** `StopMapping` first maps the stations with one call, and then a repeated call only between the same neighbors. The
first version failed 3 of 600 seeds of the property test: when one edition removed the later call and added the earlier, the
station still had one call. A call that changes both its order and its time now counts as removed. `LoadDeparture`, and so
`PUT`, had [the same bug](load-repeated-station.md).

**Test.** `StopMappingTests`, `RandomDisruptionTests`.

**Cost.** An edition that reorders booked stops is a conflict more often.
