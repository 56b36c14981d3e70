# An import of sold-out trains took gigabytes

- **Found by** a model-run test.
- **Symptom.** An edition that retimes 512 departures with 7.2 million bookings took 6.0 GB, and failed with a heap of 1 GiB.
- **Cause.** The import read the whole manifests of 256 departures ahead. Its report kept a string object for each retimed booking.
- **Fix.** Only a first page of 1,024 bookings is read ahead, and the rest when the departure is planned. A departure's references share one string. That import now completes with a heap of 1 GiB.
- **Remains.** The report names every affected booking, so it still grows with them. With a larger heap the JVM keeps garbage, and reached 3.8 GB; a smaller young generation did not change that.
- **Tests.** `ManifestReaderTests`.
- **Cost.** Large manifests are read one at a time. Single runs on an overloaded machine took 48 s before, and 49 to 64 s after.
