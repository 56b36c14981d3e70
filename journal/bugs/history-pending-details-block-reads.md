# Reads that waited for details in transit blocked all other reads

- **Found by** a model-run test that checked a record of clients' requests.
- **Symptom.** On a rejoining replica, 150 reads of bookings with 128 KiB of missing details made a read of availability wait 18 s and fail.
- **Cause.** All batches of reads shared 16 MiB for undelivered results, and a waiting batch kept its part. HTTP also merged the reads of all connections into one batch.
- **Fix.** A batch with missing details moves to a budget of its own (`MissingDetailsQueue`). Beyond that budget it frees its results, and is delivered as skipped when
  another batch completes, so it is not repeated in a loop. HTTP batches the reads of details apart from the others.
- **Rejected.** Delivering the rest of a batch at once: details that are fetched for a read are not stored, so the repeated read could miss them again and again.
- **Limit.** A frame, and over HTTP the reads of details from one turn of an event loop, are still answered together.
- **Test.** `DetailsPipelineTests.readsThatWaitForAPeerAreBoundedAndHoldUpNoOtherRead`.
- **Cost.** Up to 24 MiB more heap during a transfer. One more lock of the store for each read of details; not measured.
