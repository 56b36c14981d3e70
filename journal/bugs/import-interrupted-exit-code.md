# An interrupted import exited with 1

**Found by** a model-run test of imports, which killed the majority during a load. The exit code meant an invalid file, and
`--json` printed nothing.

**Cause.** `Pipeline` unwrapped the client's exception, and the command line handled only the wrapped form.

**Fix.** It stays wrapped. A concurrent change has its own exception, and exits with 4 during the comparison and with 5
afterwards.

**Test.** `PipelineTests`.

**Cost.** None.
