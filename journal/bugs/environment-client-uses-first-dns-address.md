# Clients and peers used only a name's first address

**How it showed:** A client whose only address was a name for all replicas timed out while the first of them was down. A
peer whose name has a stale or unreachable first record was never reached.

**Cause:** `InetSocketAddress` keeps one address.

**Fix:** A client makes an endpoint for each address, and connects to all at once. Taking the next address after a failure was
rejected for clients: a pinned request has one attempt, and a hung replica uses up a request's whole timeout. Peers do take the
next one, since they dial until they connect. Addresses are sorted, because a resolver may rotate them in step with the attempts.

**Test:** `ClientOverTcpTests.usesEveryAddressOfAName`, `PeerTransportTests.triesEveryAddressOfAPeersName`.
