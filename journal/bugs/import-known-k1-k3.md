# An import assumed that two trains differ

**Found by** earlier model-run checks, whose 13 cases the manual listed as two defects and eleven undetectable inputs. In
each, a physical seat sold twice, or sold although its sales were closed.

**Cause.** A train was loaded unless some rule suggested that it was a booked departure. Five rounds of further rules each
left an input that none of them recognized.

**Fix.** The burden of proof is reversed. `Confirmation` says which evidence or decision confirms a protected departure, and
while one is unconfirmed, nothing on its date or the adjacent ones gains a section. It uses the existing limits of 30
minutes and three hours. `DoubleSaleGuard`, `ContradictoryEvidence`, the matcher's search for ambiguous departures and
`takesOverSection` are deleted. `FinalStateCheck` stays, because it also covers departures without bookings. Rows of
`--train-names` can now say that a departure is cancelled, which is stored in its import source, or separate from the feed.
A closed departure that loses an end needs `--overwrite-manual`. Two exemptions keep ordinary work free of questions: a
train that has arrived, and one on an uncovered date that the feed lists unchanged a day or a week away. The first version
lost two refusals of the deleted code, and tests found both: a new train that has the departure's trip id, and a cancelled
train that returns under another number.

**Test.** `ConfirmationTests`, `RandomDisruptionTests`. Tests that expected an unconfirmed edition to load now expect the
question, answer it, and check the same result.

**Cost.** More decisions: for each booked train that is cancelled beside a new one, moves by more than 30 minutes, loses an
end, or has no number and changes both its trip id and its times. Several feeds in one cluster need the row `,*,,separate,`.
The count for a national feed was not measured.

## What remains

Each of these inputs equals a legitimate one, byte for byte, so no importer can tell them apart. Asking about all of them
would ask about ordinary timetables. `sellsOnceATrainThatIsListedUnderTwoNumbers` shows the first, as an expected failure.
For the two exemptions this is a choice, and no proof: the importer could ask about every train that has arrived or precedes the feed.

| Input | The legitimate input that it equals |
|---|---|
| One train as 100 A-B-C and 200 B-C-D | Two portions that run coupled from B to C, each with its own coaches |
| One train twice without a number, or with a line's, minutes apart or at other stations | Two trains of a suburban line, or of its two branches |
| One train twice as 100, at 08:00 and at 12:00 | A shuttle that keeps its number for both runs |
| Train 100 leaves, and another takes its number and about its times | Train 100, retimed |
| Train 100 moves, and another takes its calls and times, and its number if it has one | An edition that renumbers its trips and adds a train |
| Bravo leaves the feed or is renamed, and the train calls at another station named Bravo instead | Bravo, with a new id |
| A train that has arrived by its timetable is listed again under another number | A later train |
| A train of the date before the feed still recurs, and is also listed as another train | A new timetable period that adds a train. It is asked about only within three hours, if the other train does not recur. |
| Station 2, Bravo, leaves the feed, and Airport takes the id 2 | Bravo, renamed to Airport |
| An unbooked train stays on sale from another feed or date, and is listed again with another number and other times | Two trains of two operators, or of two timetable periods |
