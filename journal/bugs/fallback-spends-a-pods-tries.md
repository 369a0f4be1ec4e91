# A standby's fallback spent a pod's tries

**Found by** an independent test of the connectors.

**How it showed.** A pod that a standby cannot carry used all three tries, and blamed two sound nodes. After one more failure, a pod that only prefers to move was killed. The script is `fallback-spends-a-pods-tries`.

**Cause.** The store begins a move again after a fallback, but the abort has ended the twin. So the request failed with "no twin waits", and the controller took that for the node's fault.

**Fix.** After an abort, the controller reads the task's history. If its request fell back, it makes a new twin at no cost in tries, and shuns no node. A move gets four such twins.

**Not chosen.** A flag that keeps the store from beginning a pod's move again would be cleaner. It changes a replayed rule, and so would not help until an upgrade is finished.

**What is left.** The store's own second attempt still fails, before any freeze, and counts against the target in `perch status`.

**Cost.** One call of the store for each aborted request.

**Tests.** `TestAFallbackCostsNoTryAndBlamesNoNode`, `TestAMoveThatKeepsFallingBackEnds`, and the script.
