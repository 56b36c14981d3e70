# import-kept-section-sells-twice

**Cause.** Removed stations were forgotten.

**Fix.** The departure record has every station that the departure has had.
