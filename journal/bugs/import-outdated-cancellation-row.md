# An outdated `cancelled` row let a returned train sell its seats again

**Found by** a model-run test of imports. The booked train 100 was cancelled, and its row stayed in the file. It returned as `IC100` in
dated merging rows, and its seat sold again. A unit test showed the same for a single trip with a new number, `trip_id` and times.

**Cause.** A row about the departure served as the decision about any train near it, also one of a later edition.

**Fix.** The decision names the train. `Confirmation.findReturnedDatedMerge` asks whatever the departure's status, and prints the merging
rows with the status `new`. Once a cancellation is stored, its row no longer exempts a new train within three hours. No stored format
changes. Two alternatives were rejected:

- A `separate` row as the answer becomes outdated in the same way.
- Refusing the `cancelled` row once it is stored leaves no answer for a true replacement.

**Test.** `PrintedRowTests`: `asksAboutADatedMergeBesideAnOutdatedCancellationRow`,
`asksAboutARenumberedTripBesideAnOutdatedCancellationRow` and `asksAboutADatedMergeBesideTheDecisionForAnotherTrain`. The simulated
operator of `RandomEditionTests` now passes the true `new` rows; its seeds and assertions are unchanged.

**Cost.** `--train-names` has a third status, which earlier importers reject. A merged replacement needs it once. The repeat of an import
that was interrupted after storing a cancellation can ask about a new train near it.
