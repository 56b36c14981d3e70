# A new client on shared threads used a replaced CA

**Found by.** A model-run test.

**Symptom.** After `ca.pem` was replaced, a new client on the same `ClientThreads` trusted only the old CA.

**Cause.** The TLS contexts were cached by path.

**Fix.** Each `connect` reads the file, and the cache is by its content.

**Test.** `ClientThreadsTests`.

**Cost.** One file read for each new client.
