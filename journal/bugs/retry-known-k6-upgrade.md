# A retry across the upgrade from 0.1 took effect again

**Found by:** the design notes, confirmed by a model-run test of retries.

**How it showed:** Of four requests that were made under 0.1.2 and retried after the upgrade, a cancelled sale, a rejected
sale and a closing took effect again.

**Cause:** Release 0.1 stored a result under the first departure, with a request id mixed with definition hashes. A keyed
command looked only under a key that its request id selects.

**Fix:** The envelope that a keyed command wraps has a request id that nothing used. It now holds the id of 0.1 (`FormerIds`), which
makes it the very command that 0.1 sent. A new marker tells the state machine to look that command up in its departure's
partition, which the request declares anyway (`FormerResults`). A result that it finds is described and stored as the keyed
result. One that does not fit the command or the current definition gives `REQUEST_ID_REUSED`. HTTP also supplies the id of a UUID
in the case in which it was sent, and the shared id of the items of one load. Such a sale with an upper-case UUID has another
booking id now, so it is refused unless its booking exists. A lookup by the front end was rejected, because it cannot know when
to stop, and would add a round trip to every keyed command for good.

**What no fix can do:** Release 0.1 promised a result for 10 minutes, and kept nothing of a booking that had ended. After that the
stored data equals that of a cluster which never saw the request, so a later retry of such a sale or of an operator's command runs
again, as it did under 0.1. Release 0.1 also lost a result when its definition was replaced, or its key's token.

**Test:** `FormerResultTests` and `IdempotencyKeyTests.anUpperCaseUuidFindsTheResultsOfAllItemsThatTheFirstReleasesLoaded` fail
without the fix. `FormerResultTests.aCancelledSaleIsNotRepeatedAfterItsResultHasExpired` is expected to fail.

**Cost:** One more index lookup for each command with a caller's id; not measured. Earlier replicas refuse the new marker.
