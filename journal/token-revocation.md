# Confirming a revoked token

**Problem.** `token revoke` changed files in the cluster directory and printed "Revoked". A replica on another machine
accepted the token until someone copied a file, and nothing showed whether that had happened.

| Option | Why not |
|---|---|
| Connect with the revoked token | Its only copy is with the application. |
| An admin request | The revoked token may be the only admin token. |
| Tokens in the replicated state | A replica without a quorum or a state could then authenticate nobody, not even for `status`. |
| **Ask each replica about the token's hash, before any handshake** | Chosen. The answer tells a stranger no more than a refused `HELLO` does. |

A replica that is down counts as unconfirmed, since it would start with its old file. The revoked hashes stay in
`authority/`, so the command can be repeated until it succeeds, while a mistyped name is still an error.
