# On SIGTERM, applied HTTP commands got no response

- **Found by** a model-run test of the clients.
- **Symptom.** In 21 of 24 restarts under load, some connections closed without a response although their bookings existed.
- **Cause.** The replica counted a request as answered once its result was queued for the event loop, and the process then exited.
- **Fix.** The HTTP server waits up to a second for the responses in progress, and closes each connection after its response. A first attempt waited
  in `close`, which passed its test and failed the original case: a process that gets SIGTERM only drains, and never closes its server.
- **Test.** `HttpServerTests.sendsTheResponsesInProgressBeforeItCloses`.
- **Cost.** A stop takes up to a second longer if a request cannot be answered.
