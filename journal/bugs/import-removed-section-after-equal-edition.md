# A removed section returned after an edition that lacked it too

**Found by** a model-run test of imports. An operator ended A-B-C at B, an edition did the same, and the next listed B-C again. The
section went on sale without a question.

**Cause.** Stops are manual if their hash differs from the recorded one, and the equal edition recorded theirs. After `--keep-manual`
for a different edition they stayed manual, but a continuing trip was suspected only in the import that changed the train.

**Fix.** An edition that equals manual stops records the inverted hash. The record's fields and syntax are unchanged, and earlier
importers read it as manual stops too. `Confirmation.streamRemovedSections` asks about a new continuing trip even if the train is
unchanged.

Keeping the former hash passed the tests, but was undone. If the feed then reverted, the manual stops would stay without a question,
including an added section that another train may now have. Recording 0 was undone too, because an unchanged feed would then dispute the
operator's next change. `acceptsAnUnchangedFeedThatEqualledEarlierManualStops` covers that.

**Test.** `ManualChangeTests`: `keepsARemovedSectionOffSaleAfterAnEditionWithoutIt`, `asksAboutARemovedSectionAfterAnEditionWithoutIt`
and `keepsManualStopsThatAnEditionEqualledUntilTheyAreOverwritten`. `keepsARemovedSectionOffSaleIfTheFeedListsItAsATrip` now expects a
question about its new connection, because its stored state equals that of a returning section.

**Cost.** If an operator anticipates the feed, the feed's next change of those stops needs a decision. A new connection at either end of
a train with manual stops needs a row once. Stops that an earlier importer found equal remain the feed's.
