# A replica in a crash loop blocked a peer's repair of damaged details

- **Found by** a model-run test on real processes.
- **Cause.** The repair discarded the state for a transfer, so it waited while any peer held a lease. The leases of successive processes overlapped.
- **Of the same kind.** A restart before the repair made the replica stale. `backup` failed on damage that the replica did not know of. A source refused a
  whole request for one damaged record, and each halving cost a backoff: 78 s for 400 records.
- **Fix.** `DetailsRepair` replaces damaged runs in place and waits for nothing; see `../details-by-id.md`. A start accepts damaged details in an intact
  directory. A backup reports the file to the replica, and begins again after its repair. A source answers with the records that it has.
- **Tests.** `DetailsRepairScenarioTests`, `DiskScenarioTests.replicaThatRestartsWithDamagedDetailsVotesDuringItsRepair`, `BackupDetailsTests.backupThatFindsDamagedDetailsHasThemRepaired`.
