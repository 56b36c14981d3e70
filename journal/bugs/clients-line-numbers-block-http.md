# Invalid line numbers blocked the HTTP threads

**Found by** a model-run test. 90 cancellations with 40,000 colliding `line_numbers` stopped a replica's sales for 22 s.

**Cause.** `Set.copyOf` probes linearly, and ran before the range check.

**Fix.** `LineNumbers.copyToSet` checks first, and every route and client method uses it. The other immutable sets and maps of a caller's values, booking ids and time zones, are now trees.

**Test.** `OversizedArgumentTests` counts the elements that are read. **Cost.** None.
