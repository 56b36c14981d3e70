# Ordinary proxies got errors

| Symptom | Cause and fix |
|---|---|
| nginx answered some sales with 502 | A response to HTTP/1.0 lacked `Connection: close`, so nginx reused a closed connection. Every close is now announced. |
| nginx 1.22 answered everything with 502 | It offers no TLS 1.3 to an upstream by default. The HTTP port now accepts 1.2, with ECDHE and AEAD. |
| nginx could not verify the replicas | It checks one name for a whole upstream. Certificates now also name `cinnabar`. |
| HAProxy's default health check would get 405 | It uses `OPTIONS`, which the routes without a token now answer like `GET`. |
| A race after 60 s, found by reading | nginx and the replica had the same idle timeout. The replica's is now 75 s. |
| No `Date`; 404 for an absolute-form target; garbled `instance` | Added, accepted and percent-encoded. |

A replica without TLS still refuses nginx's default `Host`, the upstream's name, because that check stops DNS rebinding.

16 clients bought seats through each proxy, and retried under their keys, while three replicas restarted in turn and the leader was then killed.
The sold seats equalled the receipts in all four runs.

| Configuration | Sales | Attempts that the client repeated | Slowest attempt |
|---|---|---|---|
| `deploy/nginx.conf` | 25,473 | 0 | 0.55 s |
| nginx with its default HTTP version, retries and `max_fails` | 24,768 | 18 | 0.37 s |
| `deploy/haproxy.cfg` | 27,074 | 16 | 0.36 s |
| HAProxy with its default check and retries | 14,992 | 47 | 3.4 s |

**Test:** `ProxyTests`, and the tests of HTTP/1.0, the date and absolute targets in `HttpServerTests`.
