# A departure without an import record hid omitted flags

**Found by** a model-run test of imports. An operator created one train of the next week early. That week then loaded without
`--compositions`, and a seat that does not exist sold.

**Cause.** `OmittedInputs` took any matched departure as proof that its dates were loaded without the flag, and read no other date.
Reading the code showed the same for a withdrawn departure, one of release 0.1, and one loaded date in a range of new ones. A renamed
feed overwrote its departures without any comparison.

**Fix.** Only a current record of the same feed name is such proof, and only for its date. Each other date is compared with its nearest
loaded one. Overwritten departures of another feed name are compared too.

**Test.** `OmittedInputTests`: `findsOmittedInputsBesideADepartureOfAnOperator`, `findsOmittedInputsBesideAWithdrawnDeparture`,
`comparesEachNewDateWithItsNearestLoadedDate` and `findsTheInputsOfOverwrittenDeparturesOfAnotherFeedName`.

**Cost.** An import that matches such a departure lists all departures. Filling a gap between dates with and without a flag needs the
flag or `--reset-omitted`.
