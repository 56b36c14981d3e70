# `salvage` refused a reader's directory

**Found by** a model-run test on real processes. A reader held the only copy of a sale, and `salvage` failed with "replicaId=0 is not among replicaIds".

**Cause.** It built a voter's identity from any configuration file, and a reader's has no replica id.

**Fix.** A reader's identity comes from its data directory. The procedure now names readers.

**Tests.** `SalvageCommandTests.directoryWhoseConfigurationIsAReadersIsAccepted`.

**Cost.** None.
