# Partial frames exceeded their memory limit between two sweeps

- **Found by** a model-run test of the clients.
- **Symptom.** 15,000 connections each sent one byte of a 64 KiB frame to a paused replica with a 768 MiB heap, which then stopped.
- **Cause.** The check by volume counted the bytes that were read, not the buffer that they allocated.
- **Fix.** It counts the growth of the connection's buffers. That alone still failed the original case, because a closed connection stays reachable until the
  event loop has read every ready socket. So closing also frees its partial frame.
- **Test.** `ClientListenerTests.countsTheBufferOfAPartialFrameBeforeItReadsTheNextConnection`.
- **Cost.** Not measured separately.
