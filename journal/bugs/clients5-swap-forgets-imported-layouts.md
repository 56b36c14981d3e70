# `swap-coaches` without `--layouts` sold seats that the coaches lack

**Found by.** A model-run test.

**Symptom.** An import had replaced the layout `standard`. A swap that only removed a coach gave the others the built-in 72 seats.

**Cause.** The command resolved the names without regard to the flags that the feed has stored.

**Fix.** It is a usage error to omit `--layouts` if the departure's feed has stored that flag.

**Test.** `WithdrawalTests.layoutsFlagIsKnownOnlyForImportedDepartures`, `OmittedOptionTests.swapRequiresTheLayoutsOfTheImport`.

**Cost.** The cluster does not store the file, so the flag is required even if the file replaces no built-in layout.
