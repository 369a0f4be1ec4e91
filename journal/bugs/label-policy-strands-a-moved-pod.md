# A cluster's own admission rules stranded a moved pod

**Found by** an independent test of the connectors (`label-policy-strands-a-moved-pod`, `other-policy-hides-the-hold`). Both are in 0.5 too.

**How it showed.** Where pods must have a label, a move stayed `Releasing`, and the Deployment could make no pod.

**Cause.** The controller took all labels off a record, and repeated a refusal for ever. Its trial of the hold had none either, and the API server gives only its first objection.

**Fix.** After a refusal it removes the labels that it may, and clears the record's address, which also takes it out of Services. The trial has the twin's metadata.

**Tests.** Both scripts, and `TestAMoveEndsWhereEveryPodMustHaveALabel`.

**Cost.** Under such rules, a few requests for each label, after the freeze.
