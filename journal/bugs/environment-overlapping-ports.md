# `format` accepted replicas whose ports overlap

**Found by** a model-run test of the environment. With ports 7100, 7101 and 7102 on one host, `format` succeeded, and the
replicas exited with "Address already in use".

**Cause.** Only equal addresses were refused, although each replica uses three ports.

**Fix.** `format`, `restore` and `replace` refuse two addresses on one host whose ports are less than three apart, before
they write a file. Host names are compared as text, except that `localhost` equals `127.0.0.1`.

**Test.** `ClusterFormatterTests.replicasWithOverlappingPortsAreRefusedBeforeAnyFileIsWritten`.

**Cost.** None.
