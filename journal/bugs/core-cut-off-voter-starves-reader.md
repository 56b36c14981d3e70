# A cut-off follower prevented every reader's rejoin

**Found by** a model-run test, and by simulator seeds 8016162 and 8027592. A reader was not ready after 60 s beside four complete voters.

**Cause.** A voter refused readers while any voter held a lease on its log. A follower without a link to the leader renews one for ever.

**Fix.** Readers are always served. While a voter fetches the state from the same source, they get the pacer's floor of 24 MiB/s. Applying that floor for every lease on the log, as first designed,
would have slowed readers for as long as a link is cut. The script's reader is ready after 4.1 s.

**Test.** `ReaderStarvationScenarioTests`. A second case, with a voter that restarts every 2 s, passed without the fix and was dropped.

**Cost.** A rejoining voter shares each source with up to 24 MiB/s for readers.
