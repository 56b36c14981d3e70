# In the C locale, correct names were rejected as unknown

**Found by:** a model-run test of the HTTP API and the command line.

**How it showed:** `--from Montréal` exited with `STOP_NOT_FOUND` under `LC_ALL=C`.

**Cause:** The JVM turns bytes that the locale cannot decode into U+FFFD, and only `--details` checked for that.

**Fix:** `Main` refuses any such argument with exit code 1, and names the setting that helps.

**Test:** `SaleCommandTests.argumentThatTheLocaleCouldNotDecodeIsNotAnUnknownName`.

**Cost:** A name that really contains U+FFFD can be addressed only over HTTP or from Java.
