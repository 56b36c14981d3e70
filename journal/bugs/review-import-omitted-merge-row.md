# An omitted row that merged a trip sold its seats twice

**Found by** a model-run check of the import fixes. Rows had made three trips one train. An import without one of them created that trip as a
second departure. So did an import without any rows, after the importer of commit 8a3e90a.

**Cause.** The check for omitted inputs needs a bit that the older importer did not store, and accepts any remaining merge.

**Fix.** A departure that a row has named is ambiguous if a new trip without a row shares a section and its times. Both importers
store that a row named it. A date that has no departure yet is not covered: there the trips equal coupled trains.

**Test.** `ConfirmationTests.asksAboutATripWhoseMergingRowIsOmitted`.

**Cost.** A train that is newly coupled to such a departure needs a row once.
