# A replica without `members` forgot its fences

**Found by:** a model-run review of the process claims.

**How it showed:** Replica 2 was cut off, and a copy took its id over. Replica 1 then started without its file `members`
beside the original, cut off from replica 3 and the copy. Both sides sold the same three seats. In other runs the
original knew a claim of replica 1 with a higher random process id, which made replica 1 a copy by chance.

**Cause:** A damaged `members` made the replica stale, but a missing one counted as empty, because earlier releases wrote
it only after a replacement.

**Fix:** `members` is durable before any `metadata` of version 2, so its absence beside that is damage. A single replica
fences nobody, and is exempt. A damaged or missing file is also replaced only after the stale flag is durable: a peer's
hello could replace it earlier, and a crash then left an intact directory with that one peer's table.

**Test:** `DataDirectoryTests.missingMembersFileIsDamageUntilTheNextMetadataIsDurable`.
`earlierDirectoryWithoutMembersFileStaysIntactThroughItsFirstWrite` covers a power loss during the upgrade.

**Cost:** One more file at `format`, or at the first start of an earlier or empty directory. Not measured.
