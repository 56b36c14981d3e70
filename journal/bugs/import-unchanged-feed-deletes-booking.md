# import-unchanged-feed-deletes-booking

**Cause.** Changed stops looked like a changed flag.

**Fix.** The retire time counts from the latest stop time ever seen.
