# A removed section returned after an edition that lacked it too

**Found by** a model-run test of imports. An operator ended A-B-C at B, an edition did the same, and the next listed B-C again. The
section went on sale without a question.

**Cause.** Stops are manual if their hash differs from the recorded one, and the equal edition recorded theirs. After `--keep-manual`
for a different edition they stayed manual, but a continuing trip was suspected only in the import that changed the train.

**Failed attempt.** Commit `b48739ea` recorded the inverted hash if an edition equalled manual stops, so that they stayed manual.
That caused [a double sale](import-equal-edition-hides-conflict.md), which is worse, and was undone.

Keeping the former hash passed the tests, but was undone. If the feed then reverted, the manual stops would stay without a question,
including an added section that another train may now have. Recording 0 was undone too, because an unchanged feed would then dispute the
operator's next change. `acceptsAnUnchangedFeedThatEqualledEarlierManualStops` covers that.

**Partial fix.** While the stops remain manual, `Confirmation.streamRemovedSections` asks about a new continuing trip even if the train
is unchanged, but [only on its date](import-unnumbered-connection-blocks-next-week.md).

**Open.** After an equal edition, nothing stored tells that an operator removed the section.

**Test.** `ManualChangeTests.keepsARemovedSectionOffSaleAfterAnEditionWithoutIt` is expected to fail.
`asksAboutARemovedSectionAfterAnEditionWithoutIt` shows the partial fix. `keepsARemovedSectionOffSaleIfTheFeedListsItAsATrip` expects a
question about its new connection, because its stored state equals that of a returning section.

**Cost.** A new connection of the same date at either end of a train with manual stops needs a row once.
