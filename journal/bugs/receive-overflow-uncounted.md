# Datagrams that a full socket dropped were not counted

**Found by** an independent test of the third release.

**How it showed.** The kernel dropped 99,000, and the metrics counted none (`receive-overflow-uncounted`).

**Cause.** Nothing asked the kernel for its count.

**Fix.** Nodes read it by `SO_MEMINFO`, and report it as the drop reason `receive_overflow`.

**Tests.** `TestAFullSocketsDropsAreCounted`.
