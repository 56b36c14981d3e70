# Garbage that a collection had copied stayed uncounted

- **Found by** the project's tests.
- **Symptom.** A scenario test failed after an unrelated change of timing: a source kept eight cancelled sales beside 25 live ones for 20 s, and counted only five.
- **Cause.** A collection copies what its snapshot refers to. Details that were released between that snapshot and its planning then count as live, and only new details made a recount due.
- **Fix.** The first checkpoint without new details after a collection recounts the garbage. Loosening the test to the 25% of garbage that the settings allow was tried first; it still failed, which exposed the miscount. With seeds 1 to 16 the scenario failed once before the fix, and never after it.
- **Test.** `TransferProgressScenarioTests.sourcesCollectTheSnapshotsDetailsAndTheTransferEndsWithoutThem`, unchanged.
- **Cost.** One more scan of the images after a collection, only while no details are stored.
