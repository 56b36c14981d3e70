# On a slow link the client never received a large response

- **Found by** a model-run test of the clients.
- **Symptom.** A manifest of 1 MB over 2 Mbit/s timed out after 60 s, with 15 MB delivered on about 47 connections.
- **Cause.** Arriving bytes were no sign of life. The client asked further replicas after 300 ms, and closed each connection whose pong waited behind the response.
- **Fix.** A read that completes no frame restarts the timers of that connection's attempts and of its ping. Reads that complete one do not, so other answers cannot hide a lost request.
  A [slow uplink](slow-uplink-livelock.md) needed a fix of its own.
- **Test.** `RouterTests.responseThatKeepsArrivingKeepsItsConnection` and `partialResponsePostponesTheSecondAttempt`.
- **Cost.** A request behind large responses moves to another replica later.
