# Large HTTP reads delayed small ones

Reads of one operation started in order of arrival on shared threads, so a burst of large seat maps delayed a small one, or made it time out.

The size of a result in the engine does not predict the cost: a seat map of 2 KB becomes over 100 KB of JSON. So `ReadClassifier` remembers
whether a target's last response exceeded 64 KiB, and such reads have their own threads. Only the first read of an unknown target runs with the
small ones. A burst over many distinct large targets therefore still delays small reads, once for each target.

The former test sent a read that was identical to those of the burst, which no rule can prefer. It now asks for another resource of that
operation. Tests: `HttpServerTests`.
