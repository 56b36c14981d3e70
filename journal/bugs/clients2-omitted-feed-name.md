# Omitting --feed-name switched off the check for omitted flags

**Found by** a model-run test of clients and imports.
The next date was imported without any of the earlier flags, and sold the trial coaches.

**Cause.** The check ignored departures of another feed name, even those that were matched with the feed's trains.

**Fix.** An import without a feed name, whose compared dates have no unnamed departure, reports `--feed-name` and the other
inputs of the named departures that are its trains. An import with another name is not checked against them, because two
feeds may list one train and use different flags.

**Test.** `OmittedInputTests.findsAnOmittedFeedNameWithTheInputsOfThatFeed`.

**Cost.** The first import of an unnamed feed that shares a train with a named one needs `--reset-omitted`.
