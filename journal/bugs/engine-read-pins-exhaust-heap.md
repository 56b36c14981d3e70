# Reads during a long transfer exhausted the heap of its sources

**Found by.** A model-run test of the engine.

**How it showed.** A source of a slow transfer exited with `OutOfMemoryError` after 17 million read frames in a heap of
512 MiB.

**Cause.** Each batch of reads pins the details of its state. `DetailsPipeline` removed released pins only from the head
of a queue, where the pin of a leased snapshot or of a slow checkpoint stayed.

**Fix.** The pins are a linked set, and a release removes its pin at once.

**Test.** `PinTests.releasedPinIsFreedWhileAnOlderOneIsHeld` fails without the fix. The original case now answers 25
million frames in the same heap.

**Cost.** One hash insertion and removal for each batch of reads; not measured.
