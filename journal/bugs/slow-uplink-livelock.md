# On a slow uplink a large request never arrived

- **Found by** a model-run check of the fix for [slow links](clients-slow-link-livelock.md).
- **Symptom.** A purchase with 128,000 bytes of details over 256 kbit/s timed out after 60 s, with 2.2 MB sent on 35 connections.
- **Cause.** Copies to five replicas shared the link. Each ping waited behind its copy, and after 5 s the connection was closed and the copy began again.
- **Fix.** Behind an unfinished frame of 16 KiB or more, a ping gets four times that frame's age, within its timeout. The socket accepts a request long before it has left, so
  progress cannot be observed. A timeout by size alone would delay the first replacement of a dead connection. The purchase now took 39 s in one run; the copies still share the link.
- **Test.** `RouterTests.largeRequestGetsLongerOnALaterConnection`.
- **Cost.** A dead connection with an old, large request is replaced later, at most at that request's timeout.
