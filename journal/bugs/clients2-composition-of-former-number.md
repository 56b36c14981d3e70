# A renumbered train got the coaches of the train that took its former number

**Found by** a model-run test of clients and imports. Train 100 became 200, and an unrelated night train became 100. The
departure named 100 then sold the night train's berths.

**Cause.** The compositions were also searched under the departure's name, whichever train that name now means. A row of
`--train-names` that confirms the departure had the same effect.

**Fix.** `CompositionNames` omits a former or assigned name if the feed gives it to another train on that date, or only to
trains without a common section. Omitting every name that the feed still uses was not chosen: a train that runs under a
special number on one date would lose its coaches.

**Test.** `FormerNumberTests`.

**Cost.** An index of the feed's trains by name; not measured.
