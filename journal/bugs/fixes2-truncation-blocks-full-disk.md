# On a full disk, a leader that returns with uncommitted entries acknowledges nothing

**Open.** No fix was attempted, and the repository has no test of it. A simulated scenario was dropped: without a free inode its log also waited with no uncommitted entry.

**Found by** a model-run test on real processes. Three replicas had no free inode or block, and another program took what became free. Two leaders in turn were killed with
uncommitted entries, and returned. All three then ran, and answered reads with 503. No answer was wrong. Release 0.3.0 answers nothing after the first such round.

**Cause, from reading the code.** A truncation begins a new log file, however empty the last one is. That needs a spare file, and a full disk cannot replace those.

**Possible fix.** Truncate within the last file when no spare can be made. Until then, freeing space is the remedy.
