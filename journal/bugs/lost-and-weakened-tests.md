# The redesign of the state lost or weakened tests

- **Found by** a model-run comparison of the tests with those of 0.1.2.
- **Symptom.** Seven deleted classes had no successor for some rules, four tests had become weaker, and some later fixes had no test that failed without them.
- **Cause.** The tests were deleted with the classes that they called, although their rules still applied.
- **Fix.** The tests below. They revealed two bugs, both in the scrubber: [wrong details](scrubber-misses-wrong-details.md) and [a wrong digest](scrubber-misses-wrong-digest.md).
- **Cost.** About 90 s of test time on a loaded machine. `PrivateFiles` has a scoped value through which a test supplies simulated directories.

Each test failed against the planted bug in its row. Bugs for different tests were sometimes planted together.

| Rule | Test | Planted bug |
|---|---|---|
| A kill, a power loss, both, or an I/O error at each operation of a checkpoint or transfer leaves one state and no orphan | `CheckpointFaultTests` | No directory sync at the start; no sync of the extents |
| A full disk at each free size changes no file | `CheckpointFaultTests` | A writer keeps its files |
| A flipped bit names its file, is always found in the manifest, and is repaired | `CheckpointFaultTests` | No checksum of the manifest |
| 3,000 mutations of a manifest's bytes and length fail only as damage | `CheckpointDamageTests` | An extent may have a negative length, which the 400 bit flips miss |
| The next checkpoint repairs what a scrub finds in lines | `ScrubberTests` | A delta extends a damaged chain |
| Files stay while they load, and each start reports damage once | `CheckpointLoaderTests` | No reference; two reports; no mark after a failed read |
| Damage found by loading survives a power loss | `CheckpointScenarioTests` | No mark in the metadata |
| Damaged details are repaired from the peers | `RecoveryTests.damagedCheckpointIsRepairedFromPeers` | No report |
| Undeclared keys and writing reads are refused | `RequestContextTests` | Each check removed |
| Chosen ids do not collide, and one command does bounded work | `ResultStoreTests` | An unkeyed hash; no limit on moved buckets or freed chunks |
| Ranges are exact or refused | `FetchServerTests` | The bound ignores the first line |
| A large image is never copied to the heap | `LargeImageTests`, `FetchServerTests` | One chunk or array for the image |
| A replica with a gap serves no state | `FetchServerTests`, and the simulator's `GAP_SERVES_NO_STATE` | The condition removed |
| The disk reserve includes free blocks | `DiskSpaceScenarioTests` | Only used bytes count |
| A checkpoint may borrow the log's reserve | `CheckpointScenarioTests` | Never allowed |
| A recount lowers an estimate too | `GarbageRecountTests` | It only raises |
| A rename is repeated after a concurrent deletion | `GuardedFileSystemTests` | One attempt |
| After a power loss in `format`, `restore` or `replace`, what can start is complete, and `replace` can be repeated | `PowerLossTests` | The configuration is written first; no directory sync; no log |

## Limits

- 0.1.2 kept a hash of the details in each segment. Now an image keeps only a sum over all details ever stored, so no scrub can find a record that was replaced together with its own
  checksum. A record that is absent from the middle of its run is found by a read or the daily purge.
- Masks no longer restrict the access to a segment, so the tests of undeclared parts have no successor.
- `PowerLossTests` takes the creation of a directory as durable, and uses one file for the state of a restore. Neither command revealed a bug.
- `deploy/alerts-test.yaml` now fires all 15 alerts, and passes with promtool 2.42. `systemd-analyze verify` (systemd 252) accepts the unit once its `ExecStart` path exists. CI runs
  neither, and neither the unit nor the Dockerfile was started.
