# A moved pod's old record blocks its disruption budget

**Found by** an independent test of the fixes to the Kubernetes connector (`label-policy-keeps-an-old-record-in-its-budget`).

**How it showed.** An admission rule demands the label that a budget selects. Ten seconds after a move the budget is `SyncFailed` and allows no disruption, though its pods are healthy.

**Cause.** The old record keeps that label for its token's minute. Its controller is then the PodMove, for which Kubernetes' disruption controller gets no scale.
The first guess was that a PodMove never gives one. But the script passed on a busy machine: that controller only lacks the kind, for up to 30 s after its installation. A PodMove that has been deleted has no scale either.

**Fix.** Once such a record has been deleted it loses its controller, which only kept others from adopting it. A budget passes over a pod with none.

**Tests.** That script, which now makes sure that the kind is new, and `TestAMoveEndsWhereEveryPodMustHaveALabel`.

**Cost.** The budget gets the Event `UnmanagedPods` for that minute.
