# environment-unused-bus-service-stops-import

**Cause.** Unused services were compared with those of all trips.

**Fix.** Only services of imported route types count.
