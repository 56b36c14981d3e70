# A returning site stayed incomplete long after its rejoin

- **Symptom.** In `bench sites`, all five replicas were full members only 30 to 36 s after the site's restart, though both rejoins had logged their end within 10 s.
- **Cause.** The returning replicas were fetching the feed's events, which logs nothing. They asked for one block of 256 KiB in each round trip, from the peer
  that had connected first, in whichever site. That gave about 14 MB/s of the permitted 64.
- **Wrong guess.** That a follower in another site had fallen behind at the leader's return. Polling `cinnabar_is_complete` showed that none did.
- **Fix.** A page has four blocks, and each file is fetched from the nearest peer that has it and has not timed out. The receiver splits the page into blocks
  and cuts it at the end of the gap, or else stored blocks would grow with each copy, and small files would overlap.
- **Measured.** `all_complete_seconds` of `bench sites --state 100MB --trains 900 --workers 2 --duration 5s --outage 30s --read-share 0.1`, on a shared
  machine whose load varied: 10.0 before and 6.9 after at 40,000 commands/s; 38.6 before, and 11.8 and 17.0 after, at 120,000. In the simulator the larger page alone cut 109 round trips to 36.
- **Remains.** Both replicas of a site can fetch the same events from another site, which `state_copies_between_sites` does not count.
- **Tests.** `SiteScenarioTests.distantReplicaFetchesSeveralBlocksOfEventsInARoundTrip` and `replicaFetchesEventsFromItsOwnSiteThoughThatConnectsLast`.
