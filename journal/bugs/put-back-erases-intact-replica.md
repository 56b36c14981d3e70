# The manual's second attempt at a forced vote erased the only intact disk

**Found by:** a model-run check of earlier fixes, on real processes.

**How it showed:** After the copies were put back, the text asked only for a forced majority, and step 3 erased the rest. 12 of 772 sales were lost.

**Cause:** The copy of an intact disk counts as affected too.

**Fix:** Step 5 stops the replicas and forces every copy. That kept all 772 sales in the check's control.

**Test:** None is new, since no code changed.

**Cost:** None.
