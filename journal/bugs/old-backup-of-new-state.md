# An earlier build backed up a later state, and crashed on it after a restore

- **Found by** a model-run test of the operator's tools.
- **Symptom.** After an upgrade, the `backup` of commit 8a3e90a still succeeded. That build restored the file, and one request then stopped all its replicas.
- **Cause.** That command reads only the checkpoint's manifest, whose version had not changed.
- **Fix.** Manifests have version 3, with the same layout. An online backup always copies a new checkpoint, so it meets one.
- **Test.** `StoredFormatTests` opens both versions. The refusal needs the earlier build, so a script on real processes checked it.
- **Cost.** A format version.
