# A locale's digits broke exports and readers

**Found by** a model-run test. In `ar_EG`, exports were not JSON, and `readers.properties` could not be read again.

**Cause.** `%d` follows the default locale.

**Fix.** The program sets the root locale at its start. The formats that write a number into JSON or a settings file no longer use `%d`, for programs that embed them. A file with other digits is read.

**Test.** `DepartureListTests.wholeListIsJsonInALocaleWithOtherDigits`, `ReaderDirectoriesTests`. **Cost.** None.
