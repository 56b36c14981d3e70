# An unknown inherited stop hid the rejection that release 0.1 had stored

**Found by:** a model-run test of the fix in `rejected-exchange-retry.md`.

**How it showed:** Release 0.1 rejected an exchange that omitted `from`. After the upgrade, its retry got `stop-not-found` instead
of that rejection, because the new train does not call at the booking's stop. Nothing was applied.

**Cause:** A completed line that does not resolve is sent as a placeholder, whose definition hash yields another former id than
the line that 0.1 resolved. The front end looked for the result of 0.1 only if the completion itself was rejected.

**Fix:** `CommandExecutor.executeIncompleteExchange` first looked for it before storing any rejection of its own. The fix in
`former-rejection-key-reused.md` replaced that, and covers this case too.

**Test:** `KeyScopeTests.aRejectionOfTheFirstReleasesPrecedesAnUnknownCompletedStop`.

**Cost:** That of the other fix.
