# Fixes that failed together

The commits after 63461e6a, up to 3487c59e, add `salvage`, snapshot lists, support for proxies, the detection of restored disks,
details by id and one rule for retries. Together they fail `LostDataIT`, `VerifyFaultsIT` and `DetectedLossIT`, for causes that
are not known yet, so the tree returned to 63461e6a. The other parents of the commit that adds this file hold unfinished work.
