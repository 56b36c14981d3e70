# Where the manual promised too little or contradicted itself

A model-run reading of all documents at commit 8a3e90a found 29 such places. One needed a change to an alert, several went away with
[bug fixes](bugs), and the rest were wording. These limits stay below the requirements, for these reasons:

| Limit | Why it stays |
|---|---|
| One train under two numbers sells twice | Its feed equals that of two coupled trains. |
| Late retries and old references end | Unbounded records in finite memory are impossible. Dropping the oldest keeps selling; refusing would close a train for good. |
| Digests are equal at a log entry, not at a position | Sweeps change the state between two commands. |
| A diverged replica answers until the next comparison | Detecting it sooner means voting on every reply, which is Byzantine replication. |
| The 80% and the 30 s depend on the hardware | No schedule sends 2 GB in 30 s over a link or disk that sales saturate. |
| A block-level rollback can go unnoticed | The reachable replicas then equal an intact majority byte for byte. |
| An election that needs a copied directory needs every answer | Otherwise each restored file-level backup would be such a rollback. |
| One departure runs on one worker | Most sales leave the choice of seats to the inventory, so they cannot declare them. One train sustained 500,000 commands/s. |
| No rejoin has run with 20 GB | The test machines' disk holds one such replica. |
| A source sends at full speed until its commit latency doubles | That latency is the only measure of spare capacity that covers disk, link and cores. |
| A departure holds 128 MiB of details | It is a stated limit; at 500 bytes for each ticket it allows 260,000. |
| Freed memory is not returned to the system | It is reused, and the memory limit counts it. |
