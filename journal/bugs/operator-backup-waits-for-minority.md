# An online backup waited for a replica that was cut off

- **Found by** a model-run test of the operator's tools.
- **Symptom.** With one replica cut off from its peers but answering clients, `backup` printed nothing until its timeout of ten minutes.
- **Cause.** It shared the wait of `cinnabar checkpoint`, which ends when every replica that answers has stored the checkpoint.
- **Fix.** It waits for its own replica, and for a majority's digest at that index. The marker is sent again once those are idle, whatever a minority does.
- **Test.** `BackupIT`.
- **Cost.** None.
