# On SIGTERM, applied HTTP commands got no response

- **Found by** a model-run test of the clients.
- **Symptom.** In 21 of 24 restarts under load, some connections closed without a response although their bookings existed.
- **Cause.** The replica counted a request as answered once its result was queued for the event loop, which closes its channels before it runs its last tasks.
- **Fix.** The HTTP server waits up to a second for the responses in progress, and closes each connection after its response.
- **Test.** `HttpServerTests.sendsTheResponsesInProgressBeforeItCloses`.
- **Cost.** A stop takes up to a second longer if a request cannot be answered.
