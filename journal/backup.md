# Backup, restore and replacing a machine

Decided from the requirements, without a comparison of built alternatives.

**A backup copies the stored checkpoint through hard links.** The alternative was to stream a leased snapshot over the
client connection, as a transfer does. A lease costs the replica a copy of every head that changes meanwhile, for as long
as a slow backup target takes. Checkpoint files never change, so links pin them for free. The price: the command runs on
a replica's machine. The first version removed the links as soon as the store was open, so that a killed backup would
leave nothing; the store opens its files lazily, so they now stay in one locked directory that the next backup clears.

**The file is logical, not a copy of the checkpoint's files.** It holds no garbage, so erased details do not reach it, and
the checkpoint layout can change without touching old backups. It needs no checksums of its own beyond the header's: the
digest covers the heads and each head covers its details. A test flips one bit of every byte and truncates at every length.

**Restore keeps the index and term.** Details generations are derived from entry indexes, so restarting the log at 1
could give two different details the same generation. The configuration files are written last, because a replica of an
interrupted restore would otherwise start as a valid, empty member of the new cluster.

**A replaced replica announces its address in its handshake.** Recording addresses in the log would need a commit before
the newcomer can be reached. It dials all its peers anyway, and does so again whenever one restarts, so nothing has to be
stored. That last conclusion was wrong: see [fencing](fencing.md).

**Open descriptors replaced the hard links.** A replica needs no hard links, so it ran on file systems where a backup
failed, and a backup by root left a directory in `data/` that the replica's user could neither use nor purge. Changing
that directory's owner and falling back to a copy would have patched both. A backup now writes nothing there: it opens
every file first. That alone was not enough, because a replica frees a deleted file by truncating it gradually, which an
open descriptor does not prevent. The backup holds a shared lock on each file, and the replica truncates only under an
exclusive one. A killed backup leaves nothing in the data directory.

**The header says that the source had no TLS, not that it had.** A restore on loopback used to drop authentication.
Always restoring with TLS would break every development cluster's `curl`. With the flag in this direction, older
backups, which do not say, get TLS too, and `--no-tls` overrides that.

**`--stored` names the time after which it lacks sales.** Counting them would need the log, which only its owner may
open, because opening repairs it.
