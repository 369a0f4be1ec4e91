# A moved pod's old record blocks its disruption budget

**Found by** an independent test of the fixes to the Kubernetes connector (`label-policy-keeps-an-old-record-in-its-budget`). It is open, and no fix was tried.

**How it shows.** An admission rule demands the label that a budget selects. Ten seconds after a move the budget is `SyncFailed` and allows no disruption, though its pods are healthy.

**Cause.** The old record keeps that label for its token's minute. Its controller is then the PodMove, for which Kubernetes' disruption controller gets no scale.
