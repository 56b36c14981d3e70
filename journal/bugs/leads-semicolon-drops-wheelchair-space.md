# A semicolon turned a wheelchair space into an ordinary seat

**Found by.** A model-run test.

**Symptom.** `WHEELCHAIR=A1; A2` marked only A1, and gave every seat the property `A2`.

**Cause.** A semicolon separates labels in `seat_labels`, but items in `properties`.

**Fix.** A property that is named like a seat label of its layout is an error, whichever row has the label.

**Test.** `SaleCommandTests.layoutFileGivesCompartmentsAndProperties`.

**Cost.** None.
