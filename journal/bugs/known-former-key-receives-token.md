# Clients sent their tokens to the holder of a former member's key

**Found by** a model-run test on real processes.

**Symptom.** A listener with the key of a replaced voter, a removed voter or a reader received the `sell` token.

**Cause.** A client checks only the CA, and sent its token before it could know the members.

**Fix.** A new token's secret is a P-256 key pair, and the client sends a signature of the certificate that it was shown. The tokens file binds the public key to the token's hash and name, in a line that 0.3.0 takes for a token that nobody can present.

**Rejected.** SCRAM: a former member has the stored key, and with it recovers the token from one proof. Asking a majority for the members first, which one reachable address cannot do. A TLS exporter as the binding, which Java 17 lacks. A separate file of keys, which an operator who copies `tokens` would miss.

**Not fixed.** The listener can still pose as a replica, and receive requests. It can relay a proof to the one member whose current key it has. Earlier tokens are sent until they are rotated, and HTTPS clients always send theirs.

**Test.** `TokenProofTests`.

**Cost.** One signature and one verification for each connection, and 86 more characters in a token. Not measured. The new client cannot use a new token with a replica of 0.3.0. `token list` of 0.3.0 shows a row for each key.
