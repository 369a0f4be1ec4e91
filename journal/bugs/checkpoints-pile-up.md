# A drain began all its checkpoints at once, and none finished

**Found by** an independent test of the third release.

**How it showed.** Forty checkpoints each needed 1 s of one disk. None moved in 65 s, and 80 aborted after freezes of 25 s (`drain-checkpoints-pile-up`). A source's agent grew to 2.8 GiB (`checkpoint-memory`).

**Cause.** The rules for freezing knew only about bytes, and let slow checkpoints overlap on purpose.

**Fix.** A source starts with one freeze, and allows more only while they do not slow each other. All forty then moved in 45 and 53 s, with no abort. States are [streamed](../streaming-state.md).

**Tests.** Those of `internal/base/pace`, such as `TestAfterJobsTimeOutTogetherTheNextRunsAlone`, and the two scripts.

**Cost.** `long-freeze` drains in about twice the release's 6.4 s. [How many to freeze](../how-many-to-freeze.md) has the tunings that lost.
