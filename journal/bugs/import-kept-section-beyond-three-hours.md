# A kept section sold twice after a shift of over three hours

**Found by** a model-run test of imports. The feed split a train with manual stops, and postponed the second trip by 3.5 hours. With
`--keep-manual`, the departure kept that section and its booking, and the seat sold again on the new one.

**Cause.** `Confirmation.streamKeptSections` searched only by time.

**Fix.** It also uses the search by number and `trip_id` that finds a returned cancelled train.

**Test.** `ManualChangeTests.asksAboutAKeptSectionThatIsPostponedByOverThreeHours`.

**Cost.** Such a trip needs a row. One with another number and `trip_id`, over three hours away, still counts as another train.
