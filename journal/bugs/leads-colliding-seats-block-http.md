# Named seats with equal hash codes blocked the HTTP threads

**Found by** a model-run test. 90 sales with 8,000 colliding seats stopped a replica's sales for 8 to 12 s.

**Cause.** The seats went into a hash set before their count was checked, and a bucket of keys that are not comparable is searched linearly.

**Fix.** The count is checked first. `DepartureId`, which lists of lines and definitions hash, is now comparable. The script's longest gap is 0.3 s.

**Test.** `OversizedArgumentTests`. **Cost.** `NamedLineRequest` refuses no seats, or more than 64, when it is constructed instead of when it is sent.
