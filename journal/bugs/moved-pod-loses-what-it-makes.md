# What a moved pod made under its old UID was collected

**Found by** a reading of the fix for what a pod owns (`moved-pod-loses-what-it-makes`).

**Cause.** A program reads its pod's UID once. After a move that record has gone, so the garbage collector deletes whatever names it as the owner.

**Fix.** A pod lists its UIDs in an annotation, and a webhook puts the present record in such a reference.

That webhook also [hands over what the controller may not read](moved-pods-secret-outlasts-it.md).

**Tests.** That script, and `TestWhatAPodMakesUnderAnEarlierUIDBelongsToIt`.

**Cost.** Naming such a UID takes a call to the controller, and [fails while none runs](owning-by-a-pod-needs-the-controller.md).
