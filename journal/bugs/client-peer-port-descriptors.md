# Idle connections to the peer port stopped a replica

- **Found by** a model-run test of the clients.
- **Symptom.** A few thousand silent connections used up the descriptors, and the next write of the metadata failed.
- **Cause.** The peer port accepted without limit, from the descriptors that the other ports leave for files.
- **Fix.** `HandshakeLimiter` keeps 64 connections without a hello. Beyond that it closes the oldest of the address that has the most, so peers on other hosts still connect.
  Refusing the newest instead would let 64 silent connections keep every peer out.
- **Test.** `PeerTransportTests.closesTheOldestOfTooManyHandshakesAndStillAcceptsAPeer`.
- **Cost.** None for established connections.
