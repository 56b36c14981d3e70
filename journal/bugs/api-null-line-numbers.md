# `"line_numbers": null` cancelled the whole booking

**Found by:** a model-run test of the HTTP API and the command line.

**How it showed:** A cancellation with a null selection, which is how Go writes an empty slice, removed every line.

**Cause:** Jackson gives a record null both for an explicit null and for an absent field, and an absent field selects all
lines.

**Fix:** `Json` refuses a null anywhere in a body, with a pass over its tokens. The new test also showed that a blank string
became a null number, so `"expected_version": " "` erased any version; that coercion is off too. The numbers 0 to 31 together
still mean all lines and skip `LINE_NOT_FOUND`: they are the value of `Command.ALL_LINES`, remove no line that was not
listed, and are now documented.

**Test:** `StrictInputTests.lineNumbersThatAreNoListOfNumbersCancelNothing` and `aNullIsNamedInTheProblem`.

**Cost:** A second pass over each body; not measured. A client that sends null for optional fields, which OpenAPI never
allowed, gets 400, even for a retry across the upgrade.
