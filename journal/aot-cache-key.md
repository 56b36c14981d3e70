# The key of the AOT cache

**Problem.** JDK 25 uses an AOT cache even if the jars have changed, so the launcher must decide. It compared
modification times, and `tar` restores those of the build: after an upgrade, the old classes ran without a word.

The check precedes every start and every short command. Reading all jars (29 MB, in the page cache) on a busy 32-core
machine took, as the mean of ten runs:

| Key | Time | |
|---|---|---|
| `sha256sum` | 136 ms | An eighth of the time in which a replica should vote. |
| `md5sum` | 66 ms | |
| `b2sum` | 54 ms | |
| `cksum` (CRC-32) | 15 ms | Chosen. It guards against accidents, and whoever can write a jar needs no collision. |
| A build id in the archive | Not built | Misses a single replaced jar. |
| Inode and change time | Not built | Differ for each container of one image, so a cache in a volume would never be reused. |

The key is part of the cache's name, so there is no second file that could disagree with it. A recording starts a minute
after the key was computed, and an upgrade in between would have stored new classes under the old key, to run after a
rollback. The key is therefore computed again before the cache is kept.

Unpacking one release over another has the same effect by another route: `lib/*` then holds both versions of each jar.
The launcher refuses that.
