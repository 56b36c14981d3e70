# An empty `CINNABAR_DATA_DIRECTORY` abandoned the data

**Found by** a model-run test of the environment. Three intact replicas restarted with the empty value that a template
makes of an unset variable. Each began a new log beside its settings, and none became ready.

**Cause.** The empty path resolved to the replica's own directory. The only guard examined the settings file.

**Fix.** `ReplicaOptions.resolveDataDirectory` refuses an empty value, or one with surrounding whitespace, from any source
and for every command. Falling back to `data` would abandon a replica that has already run with the empty value; it now
sets `.`. An empty directory is still accepted while `data` exists, because that is how a replica moves to a new disk.

**Test.** `ReplicaOptionsTests`.

**Cost.** None at run time.
