# `--whole-compartment=false` bought the whole compartment

**Found by.** A model-run test.

**Symptom.** The flag had its effect whatever its value, as had `--without-seat=false`.

**Cause.** `LineOptions` recorded `true` for every match of a boolean option.

**Fix.** Every option of a line takes the value that picocli parsed.

**Test.** `OmittedOptionTests.flagWithTheValueFalseIsOff`.

**Cost.** None.
