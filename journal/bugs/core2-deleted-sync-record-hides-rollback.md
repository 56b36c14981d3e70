# A deleted sync record, or another mount path, hid a rollback without a reboot

**Found by.** A model-run test on real processes, with a snapshot of a loop device.

**Symptom.** A replica that started on a volume snapshot voted at once. With the other holder down, an acknowledged booking gave 404 and its seat sold again.
It took a program that emptied `runtime-directory`, as logind's `RemoveIPC` does, or a snapshot that was mounted at another path.

**Cause.** An absent record meant "rebooted". The running replica kept updating the unlinked file, and the name has a hash of the directory's path.

**Fix.** Only a reboot excuses a missing record.

| Case | Rule |
|---|---|
| Deleted while the replica runs | The 250 ms step that restores deleted files maps a new one, and renames it into place when it is complete. |
| Deleted while it is stopped, or in its last 250 ms | The data directory has an empty file whose name is a checksum of the boot id and of the runtime directory's inode and birth time. The same checksum without a record is a copy. |
| Another path | A start reads all records of its cluster and replica id. One for its own generation is taken over, so `mv` costs nothing. Any other makes it a copy, unless its own record [is later](fixes-upgrade-distrusts-moved-directory.md). They are deleted after the first metadata is durable. |

**Other options.**

- The boot id alone would make every restart of a container a copy, since its `/dev/shm` is new.
- One record for all paths would be shared by a running clone, and release 0.3 would not find it.
- Comparing generations across paths fails after a replica is rebuilt in an empty directory: its numbers start again, and the former directory has the higher one.

**Left.** A snapshot from an earlier boot, together with a record that is deleted while the replica is stopped, looks like a reboot. So does a deletion while stopped on a tmpfs without birth times.

**Test.** `SyncRecordTests`. The script passes with both triggers.

**Cost.** A replica whose record was deleted while it was stopped votes only after it has caught up, or while every replica answers. To simulate a reboot, replace the runtime
directory, or delete `runtime-id-*` too. Each store to the record takes an uncontended lock.
