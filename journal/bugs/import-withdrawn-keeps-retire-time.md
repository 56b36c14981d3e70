# import-withdrawn-keeps-retire-time

**Cause.** Only matched trains got a schedule.

**Fix.** `RetireTimeUpdater` derives it for the other departures, and keeps their status.
