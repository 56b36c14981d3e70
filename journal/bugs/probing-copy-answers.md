# A copy that was still probing validated the vote of another copy

**Symptom.** In the model, a leader lacked a committed entry although only one disk had lost data.

**Cause.** A copy's vote counts when every replica has answered and none refuses. The entry's other holder was a complete copy, as after a move to another disk. Until its probe ended it answered as stale, which refuses nothing. The model had no complete copies.

**Fix.** Such a copy answers as `PROBING`, which a candidate counts as no answer.

**Test.** `RestartTests.answerOfACopyThatIsStillProbingDoesNotValidateTheVoteOfAnotherCopy`, and `PROBING_COPY_ANSWERS` in the model.
