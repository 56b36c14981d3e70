# Merged trips that took a former train's number loaded as two trains

**Found by** a model-run test of `import-unrelated-number-blocks-import.md`, as its regression. The leading trip took a former train's
number and times, or its number and `trip_id`, on dates without merging rows. One seat sold twice.

**Cause.** Either pair exempted it in `ImportHistory.hasRunUnmergedOn`.

**Fix.** The exemption needs the number, the `trip_id`, the stops and the times. The same test noticed that the comparison of assigned names
kept the variation selectors from U+E0100, which it now ignores like the others.

**Test.** `OmittedInputTests.findsMergedTripsThatTakeTheIdentifiersOfAFormerTrain` and `NamedMergeTests.refusesTwoSpellingsOfOneName`.

**Cost.** A new train needs a row if it runs beside a changed train that shares a merged train's digits and one of its stations.
