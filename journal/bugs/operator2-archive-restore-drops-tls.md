# A restore from an archive dropped TLS and tokens

**Found by.** A model-run test.

**Symptom.** With a base from before `enable-tls`, the restored loopback cluster had neither, and a retry under a token sold again.

**Cause.** The restore copied the flag from the base.

**Fix.** Each segment's label says whether the archiver used TLS, and any such segment after the base clears the flag. Release 0.3 ignores the added
byte.

**Test.** `ArchiveRestoreTests.restoreKeepsTlsThatWasEnabledAfterTheBase`.

**Cost.** Segments of an archiver of 0.3.0 lack the flag, so pass `--tls` for those.
