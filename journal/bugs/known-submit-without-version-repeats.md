# A late repeat of `submit` cancelled a second line

**Found by** a model-run test on real processes.

**Symptom.** A partial cancellation without a version was repeated under its request id after 155 s, and cancelled a newer line.

**Cause.** Only keyed commands left a used id when nothing else guards them.

**Fix.** From format version 8, so does any such command under a caller's opaque id. An extra retention in its deadline identifies that, so clients of 0.3.0 are protected too.

**Rejected.** Refusing those commands in the client, which breaks programs that follow the manual.

**Test.** `LateRepeatTests`.

**Cost.** 8 bytes on each departure of such a command.
