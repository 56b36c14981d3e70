# Another station's name was sold as a stop of the train

**Found by:** a model-run test of the HTTP API and the command line.

**How it showed:** पाटन bought a ticket to पटना, and たかた one to たかだ.

**Cause:** Folding removed every combining mark, which includes Indic vowels and the voicing of kana.

**Fix:** `StopNames` removes only U+0300 to U+036F, and also folds ß, đ, ħ, ı, ł and ø, which Unicode does not decompose. Of
several stops that fold alike, the one with the exact name wins. An empty name matches nothing.

**Test:** `NameResolutionTests.onlyCaseAndAccentsAreIgnored`.

**Cost:** Optional vowel points in Hebrew and Arabic names must now match.
