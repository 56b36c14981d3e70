# Under load, unguarded results expired after ten minutes

**Found by:** the design notes, confirmed by a model-run test of retries.

**How it showed:** With 3.7 MB of results in a partition, a rejected sale was sold and a closing was repeated when they were
retried after 11 minutes.

**Cause:** The retention of all results was halved alike, although accepted sales have a second guard in their booking id and
the others have none.

**Fix:** From state-machine version 4 the retention of a rejection halves half as often as that of a sale, and that of a
command on a departure a quarter as often (`KeyRetention`). At that load they are kept for 5.6 hours and 3.75 days. **No fix
gives 30 days at any rate:** a rejection changes nothing, so only its stored result can refuse its retry, and 10,000 a second
would take over 1 TB. A [used id](retry-optional-version.md) now refuses the late retry of an accepted command on a departure. It
cannot do so for rejections: no capacity limits their number, and a departure may not exist. Any record that refuses `n` arbitrary keys but
hardly any new one needs several bits for each, so it cannot be bounded. The retry of a rejected request still takes effect at most once.

**Test:** `KeyRetentionTests.rejectionsAndCommandsOnDeparturesOutliveSalesUnderLoad`;
`aRejectionIsKeptForThirtyDaysUnderLoad` is expected to fail.

**Cost:** By the formula, long-lived rejections can take 1.5 GiB instead of 0.8, and commands on departures 3 GiB. They count
against the retention of sales. Not measured.

**From format version 8,** a rejection under an opaque key also leaves a record on its departures, so a retry after its result is gone gets `REQUEST_ID_REUSED` and does not sell
(`KeyRetentionTests.aRejectedSaleIsNotAcceptedAfterItsResultIsGone`). Only a departure's first 1,048,576 records can be rejections: without that bound, a sold-out train would fill the
budget for opaque ids, and stop those sales everywhere for months. Keeping the results for 30 days was rejected for the same reason. A rejection of a name declares no departure, and leaves none.
