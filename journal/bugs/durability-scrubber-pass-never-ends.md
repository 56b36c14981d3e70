# Under load a scrub pass never ended

**Found by** a model-run test of durability. With details arriving at 22 MiB/s, a bit that flipped in an old file was not
reported in 760 s.

**Cause.** A pass ended only when the current checkpoint had no further run. It reads 16 MiB/s, so it followed new details
for ever, and never returned to older files or to the images. The log's scrub followed a moving end in the same way.

**Fix.** A pass ends at the last details id, or log index, that existed when it began.

**Tests.** `ScrubberTests` and `LogScrubTests`.

**Cost.** What is written during a pass is first verified by the next one.
