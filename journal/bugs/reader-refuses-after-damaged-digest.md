# A reader could refuse reads for good after a flipped bit

- **Found by** a model that read the change.
- **Symptom.** Not reproduced. The voters skip a digest that shows a reader its own damaged memory, and a later write overwrites the bit.
- **Cause.** The reader waited for a majority against it, and has no second execution.
- **Fix.** A reader repairs itself as soon as it is contradicted, since it has no vote to lose.
- **Test.** `StateHolderTests.digestFindsChangedMemoryWithoutAPeer`.
- **Cost.** None.
