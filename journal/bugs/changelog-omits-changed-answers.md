# The changelog left out answers that had changed

**Found by** an independent run of a record checker that was written to the release's manual. It reported hundreds of breaches, and none was a loss: each kind came from a deliberate change.

**How it showed.** A moving task counts at both hosts, an uncordon withdraws a finished drain's "safe", drains have new events, unreachable hosts are refused, and streams end with `ErrPeerGone`. The API's pages had these, and the upgrade's table did not.

**Fix.** The table has a row for each. With its rules brought up to date, that checker held on ten fresh seeds (226,056 calls and 1,988,841 messages), and still caught its 17 planted bugs.

It also found that [a drain blamed the wrong cause](drain-blames-an-uncordon.md).
