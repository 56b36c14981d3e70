# Five leads about imports

**Found by** model-run tests of imports, which had no time to confirm them.

| Lead | Result | Test |
|---|---|---|
| Three changed `trip_id`s switch off matching by trip id, so bookings may move to another train | The switch exists, but no longer moves a booking. The matcher then proposes the nearest train, which lacks the departure's `trip_id`, so the import asks. | `ReusedIdentifierTests.asksAboutABookedTrainThatMovesWhileThreeOtherTripIdsChange` |
| The repeat of a killed import ends with other departures than an uninterrupted one | Reproduced, and not changed; see below. | `InterruptedImportTests` |
| Two feeds with the same stop ids, under `--overwrite-manual` | Not reproduced for a booked departure: it kept its stops for four listings by the other feed, with and without a `separate` row. [Reproduced and fixed](clients2-other-feed-taken-over.md) for an unbooked one. | `ReusedIdentifierTests.keepsTheStationsOfABooking...` |
| Joined sections with different compositions | [Reproduced and fixed](import-joined-compositions.md). | `ConfirmationTests` |
| Concurrent imports of different editions | [Reproduced and fixed](import-concurrent-editions.md). | `LoadOrderTests` |

## The repeat of a killed import

Each of 400 random imports without bookings was interrupted before each of its commands, and repeated. In 9 the result
differed: in 7 by the names of departures, and in 2 by the stop at which a train is divided into two departures. The matcher
uses the cluster's departures as evidence, and the first commands have changed those. Equal results would need the first
import's whole plan to be stored. The names of departures depend on earlier editions in any case, so the manual states this.

The test requires what matters for sales: the same physical legs are on sale, each once. `RandomDisruptionTests` checks the
bookings across interruptions.
