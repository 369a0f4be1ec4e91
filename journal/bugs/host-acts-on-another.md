# One host could lose another's tasks through the API

**Found by** a review of the third release.

**How it showed.** With only `host.pem`, a host registered under another's name, whose tasks were lost. Container hosts also needed `scheduler.pem`, which can delete any task.

**Cause.** All hosts share one certificate, and the store did not tell them apart.

**Fix.** It goes by the caller's IP address, and a host acts only on itself and its tasks. Only the same machine can move a silent host's name. `perch run`, CNI and `Dial` need only `host.pem`.

**Tests.** `TestAHostActsOnlyOnItselfAndItsTasks` and `TestOnlyItsOwnMachineTakesTheNameOfASilentHost`. Each failed with its bug [put back](../wrong-answers.md).

**What failed.** An address alone let any host take the name of a silent one. [Hosts' rights](../hosts-rights.md) has that, and the identities that were not built.
