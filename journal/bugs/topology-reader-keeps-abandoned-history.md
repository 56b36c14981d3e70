# A reader answered from the abandoned history after the voters' rollback

**Found by** a model-run test on real processes. For 13 to 34 s a reader answered 404 for new sales, and 200 for bookings that no voter had.

**Cause.** It accepted an entry by its index alone. Only a forced vote announced another history.

**Fix.** A reader stores a lineage too. Every frame carries its sender's last term and a heartbeat all terms, and both ends drop frames that conflict. A conflicting heartbeat of a voter
with a leader stops the reader, whose next start erases its data.

**Tests.** `ForkScenarioTests.readerThatIsAheadOfTheRolledBackVotersStops`.

**Cost.** 68 more bytes in each frame, and one write of the reader's metadata for each term.
