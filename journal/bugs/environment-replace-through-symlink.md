# `replace` updated no settings through a symbolic link

**Found by** a model-run test of the environment. Given a link to the cluster's directory, `replace` exited with 0 and left
the old address in every file, so that `token revoke` later failed.

**Cause.** `Files.find` follows no link, not even its starting path.

**Fix.** The two levels are listed through links, and each file is replaced at its real path, so a linked file stays
linked. `FOLLOW_LINKS` was not used, because it fails on a link back to the same directory.

**Test.** `ClusterFormatterTests.replaceUpdatesSettingsThroughSymbolicLinks`.

**Cost.** None.
