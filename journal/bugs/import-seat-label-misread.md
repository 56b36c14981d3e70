# A mangled seat range loaded as one to three seats

**Found by** a model-run test of imports, with `1月12日`, `46034` and `1 to 12` in `seat_labels`.

**Cause.** Any letters and digits were a label.

**Fix.** Labels that may be a count, a date or a range in words need a `seat_count` that confirms them.

**Test.** `RollingStockTests.refusesLabelsThatMayBeAMangledRange`.

**Cost.** A layout that really has such labels needs the count.
