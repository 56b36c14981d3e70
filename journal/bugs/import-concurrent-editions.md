# Two imports that ran together could create one train twice

**Found by** a model's reading of the code, and then shown by a test.

On three replicas, an import of 20,000 departures was paused while another edition loaded; 39,741 were then on sale, and 20,000
with the fix.

**Cause.** Each import checked that the departures were unchanged before it loaded, but a creation could only be conditional
on its own name. Two editions may give one train different names.

**Fix.** One segment holds a fence: the id of the import that wrote last, and a count of the imports' commands. An import
reads it before it lists departures, and wraps each command in `FencedImport`, which declares the fence as a second key. The
command runs only if the fence still has that value or has this import's id. So no other import has written between a
comparison and any command that follows from it.

- A second listing after the load came first. It only reported the duplicate, and stays for creations by operators.
- A lease needs a timeout for which a killed import blocks others, and still needs a fence against a paused one.
- Taking a fencing number before the comparison would let an import that then loads nothing abort a running one, and two
  repeating imports abort each other for ever. With the condition on the value, one of them always proceeds.
- A fence for each date would let imports of distant dates run together, but a train can run for 42 days. It was not built.

**Test.** `LoadOrderTests.createsOneDepartureIfTwoImportsRunTogether` and `loadsNothingMoreAfterAnotherImportHasOvertakenIt`,
`ImportFenceTests`, `ModelAgreementTests`, and the concurrent imports of `RandomDisruptionTests`.

**Cost.** Two opcodes, one rejection cause, and one segment of 128 bytes. Imports of unrelated feeds or dates exclude each
other too. All commands of an import share the fence's partition, so they execute one at a time. The importer of an earlier
release sends no fence, and is detected only by the listings.
