# A killed `certificate enable-tls` could not be repeated

**Found by.** A model-run test.

**Symptom.** The repetition said that the cluster already has a CA, and after a restart the replicas had TLS but no tokens.

**Cause.** The CA's key is written first, and was taken as proof that the command had ended.

**Fix.** `authority/pending` exists until the last token is issued. While it does, the directory counts as having no CA, and a repetition starts
again.

**Other options.** A killed `replace` can be repeated with another `--output`, and a killed `member add --reader` after `member remove`; both are
unchanged.

**Test.** `EnableTlsTests`.

**Cost.** None.
