# A reader could exhaust the leader's memory, or block drains

**Found by** an independent test of the third release, and another of its limits and guards.

**How it showed.** Fifteen requests of 8 MB took an empty leader to 3.5 GiB. 2,048 watches blocked every drain (`watchers-block-drain`), and so did 700 small lists that were read slowly (`answers-fill-the-leader`).

**Cause.** The limits counted bytes on the wire, and all roles shared them. A packed list counted as one entry, errors quoted their input, and answers were not counted.

**Fix.** A request is weighed before it is decoded, and no value may pass 4 KiB. Readers, hosts and writers each have their own connections, calls and memory. See [shares](../shares.md).

**Tests.** `TestReadersUseUpOnlyTheirOwnShare` and `TestCostlyRequestsAreRefusedUndecoded`. Each failed with its bug [put back](../wrong-answers.md).

**What failed.** Charging each request for its worst case would have let a dashboard open only two large watches.

**Cost.** A large call may wait 2 s for its memory.
