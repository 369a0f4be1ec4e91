# A restore made an agent close a listener that had just started

**Found by** an independent test of the core.

**Symptom.** The store was lost just as `Listen` returned. After the restore the agent closed the listener, and deleted its
address.

**Cause.** A task starts before the store answers its creation. The agent went on repeating the request, was told
`forgotten`, and took that as a failure.

**Fix.** A task that has started is proof of the commit, so `obtain` then drops the request's error.

**Test.** `TestAListenerThatHasStartedOutlivesARefusalOfItsRequest`, and the script of this name.

**Cost.** None.
