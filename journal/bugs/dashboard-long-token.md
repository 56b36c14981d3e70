# A very long token locked the dashboard

- **Found by** a model-run test of the operator's tools.
- **Symptom.** After a token of 9,000 characters, the tab said that the replica does not answer, and never asked for another.
- **Cause.** The replica refused the header as too large, and only a 401 removed the stored token.
- **Fix.** The page treats a token of more than 1,024 characters, or one that is not printable ASCII, as unknown without sending it.
- **Test.** `DashboardTests.showsARealClusterAfterSignInAndFollowsItsFailures`.
- **Cost.** None.
