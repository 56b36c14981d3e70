# A bare majority never acted on a divergence

- **Found by** a model-run test.
- **Symptom.** With two of five replicas down, one with an inverted bit still answered 404 for a sold booking after three comparisons.
- **Cause.** The only reaction was a repair, which needs a quorum of other replicas that agree.
- **Fix.** A replica that two independent executions contradict refuses requests, and keeps voting. A repair at that point was rejected: it gives up the vote, which would stop sales. The refusal outlasts later checkpoints that agree, since their digests miss a flipped bit.
- **Test.** `DigestWitnessScenarioTests.contradictedReplicaOfABareMajorityVotesWithoutServingUntilItIsRepaired`.
- **Cost.** That replica serves nothing until it has [executed its log again](../independent-witnesses.md#ties) or, if its checkpoint has the error, until a fourth one runs.
