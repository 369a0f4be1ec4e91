# A server on `Listen` could not have its address back

**Found by** an independent test of the embedding API, in the release.

**How it showed.** After a crash the server got a new address. `perch task restart` of the old one exited 0, and the task was lost again.

**Cause.** Only the program that waits for a `program` task can start it, and it had no way to wait for an old one.

**Fix.** `Agent.ListenAgain` restarts the lost task with a new token. A listener's task has an owner, as a container's has, which is how the store knows that this machine may restart it.
A restart without a token is refused, and names the call.

Letting the operator's restart start an empty task, for a later `Listen` to claim, was rejected: until then it would be listed as running, and answer nobody.

**What is left.** The address comes back only on the same machine, and not if an earlier release created it.

**Test.** `TestListenerGetsItsAddressBackAfterACrash`.

**Cost.** One new method. The host's role may call `RestartTask`, for its own listeners alone. A host may have 16,384 listeners and containers together.
