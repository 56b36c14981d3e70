# A callback that threw an `Error` left other requests incomplete

**Found by:** a model-run test of the clients.

**How it showed:** After an `ExceptionInInitializerError` in one callback, the other 100 futures of its frame never
completed.

**Cause:** `Batch` caught only `RuntimeException` and `AssertionError`, and the router had already forgotten the batch.

**Fix:** It catches `Throwable` around callbacks and around an operation's decoder.

**Test:** `CallbackErrorTests`.

**Cost:** None.
