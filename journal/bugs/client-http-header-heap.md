# HTTP headers within the limit exhausted the heap

- **Found by** a model-run test of the clients.
- **Symptom.** About 5,500 connections without a token, each with 2,666 tiny header fields, stopped a replica.
- **Cause.** Only the bytes of a header were limited. Parsed, such a header takes 370 KB, and an idle connection kept its last one.
- **Fix.** The decoder counts fields, trailers included, and answers 431 above 100. A connection drops its request once the response is sent.
- **Test.** `HttpServerTests.limitsTheNumberOfHeaderAndTrailerFields`.
- **Cost.** A request with over 100 fields is refused.
