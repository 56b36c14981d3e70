# No sale under an upper-case UUID succeeded while commits were slow

**Found by:** a model-run check of the fixes to retries, on real processes. The [lookup of a key's former id](api-uuid-key-case.md)
had introduced it.

**How it showed:** With a round trip of 600 ms between replicas, a follower answered 8 of 8 sales under upper-case UUID keys with
503 `outcome-unknown`. Lower-case keys succeeded, as did both on commit 8a3e90a.

**Cause:** A replica sends a payload again after 1 s, or to a new leader. If any of its commands is then refused, all are answered
as unknown, because the other copy could still execute it. A lookup that finds nothing counted as such a refusal.

**Fix:** No copy of a lookup takes effect, so its result is final. That also covers the lookups at the memory limit.

**Test:** `RequestGroupTests`.

**Cost:** None.
