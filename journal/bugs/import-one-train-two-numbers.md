# import-one-train-two-numbers

**Cause.** Trips with different numbers that ran together always counted as coupled.

**Fix.** The overlap question, stored by the pair of keys.
