# What a moved pod made under its old UID was collected

**Found by** a reading of the fix for what a pod owns (`moved-pod-loses-what-it-makes`).

**Cause.** A program reads its pod's UID once. After a move that record has gone, so the garbage collector deletes whatever names it as the owner.

**Fix.** A pod lists its UIDs in an annotation, and a webhook puts the present record in such a reference.

**Still open.** What a pod owned before a move is orphaned, unless it is a pod, Job, ConfigMap, Service or claim (`moved-pods-secret-outlasts-it`). Handing over every kind was not tried: the controller would have to read and edit every object, Secrets too.

**Tests.** Those scripts, and `TestWhatAPodMakesUnderAnEarlierUIDBelongsToIt`.

**Cost.** Naming such a UID takes a call to the controller, and [fails while none runs](owning-by-a-pod-needs-the-controller.md).
