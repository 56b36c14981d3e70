# A burst of status requests exhausted the heap

- **Found by** a model-run test of the clients.
- **Symptom.** 2,000 connections with the monitoring token, each with 16,384 requests for the status, stopped a replica.
- **Cause.** Admin requests had only a limit for each connection, and each holds futures and then its own encoded status.
- **Fix.** A network thread admits 1,024 unanswered ones, and always a connection's first, so that a burst cannot keep an operator out. The others get `OVERLOADED`, which clients
  retry. Refusals on that thread are written at once, where the memory limit counts them. Pausing the connection would not do: one read of its socket holds thousands of frames.
- **Test.** `ClientListenerTests.boundsUnansweredAdminRequestsButAdmitsTheFirstOfEachConnection`.
- **Cost.** None below the limit.
