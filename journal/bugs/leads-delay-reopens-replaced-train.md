# A delay reopened a train beside its successor

**Found by** a model-run test. An edition replaced train 63, whose scheduled times had passed, by 9063. The import reported 63 as withdrawn but left
it open. A `delay` then returned it to sale, and both sold the same seat.

**Cause.** A departure whose sales had ended needed no decision, and only `--close-withdrawn` sent withdrawals.

**Fix.** Without a flag the import withdraws the absent departures too; it gets that far only if none is on sale. With `--keep-withdrawn` it asks, as for
a departure on sale. All rules use the test of [the move during an import](leads-move-during-import-sells-twice.md). Requiring the flag for departed trains was rejected, since every
import during the day would have needed it.

**Test.** `BookableDepartureTests`: `withdrawsAnAbsentDepartureWhoseSalesHaveEndedWithoutAFlag` and `aPartialFeedAsksAboutADepartureThatADelayCanReopen`.

**Cost.** One command for each such departure. A partial feed can ask about a departed train without bookings.
