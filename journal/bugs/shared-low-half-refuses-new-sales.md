# After the upgrade from 0.1, new sales were refused if their ids shared a low half

**Found by:** a model-run check of [an earlier fix](retry-after-upgrade-and-import.md), on real processes.

**How it showed:** A caller put a counter into the high half of one random UUID. After the upgrade its new sales got `REQUEST_ID_REUSED`, and each refusal prolonged that by 30 days.

**Cause:** A refusal extended the marker of the low half, whatever the high half.

**Fix:** The extension has the whole id, and the marker of the low half expires with the result of 0.1.

**Open:** Such an id is still refused if it is first sent within those 10 minutes. It cannot be told from a retry, whose high half 0.1 mixed with a definition that is gone,
and repeating a cancelled sale is worse than this refusal.

**Test:** `FormerResultTests.aRefusalDoesNotExtendTheMarkerForOtherIdsWithItsLowHalf`. `aNewSaleMayShareTheLowHalfOfARandomIdOfTheFirstReleases` is expected to fail.

**Cost:** A second index lookup for each attempt of a keyed sale, exchange or block, and 36 bytes for each refused request. Not measured.
