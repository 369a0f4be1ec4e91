# Batches blocked other writes, and outgrew gRPC's limit

**Found by** an independent test of the clients, in the release.

**How it showed.** With 722 slow moves open, unrelated creations failed as "unknown (no majority)". A batch of 1,024 creations committed, and its answer passed the 4 MiB that stock clients accept.

**Cause.** A batch counted all its writes until its last ended. Its answers were packed without a bound.

**Fix.** Each write is given back as it is answered, and a message takes no more answers past 1 MiB. A batch that is over the limit is refused as overloaded, and leaves no doubt.

**Tests.** `TestOnlyUnansweredWritesCountAgainstTheLimitOnBatches` and `TestABatchsMessagesFitAStockClient`.

**Cost.** Each answer's size is worked out once more. Not timed.
