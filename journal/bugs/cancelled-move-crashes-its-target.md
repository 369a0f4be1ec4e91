# Cancelling a container's move crashed the target's agent

**Found by** an independent check of clients' recorded requests, in one round of six.

**Symptom.** A move of a server with unaccepted connections was cancelled, and aborted. A second later the target's agent panicked, and its Go tasks were lost (`cancelled-move-crashes-its-target`).

**Cause.** `Unpack` runs off the loop, and takes the device at its start. The cancellation took the device from the `Watch`, which forgets everything with it. `Unpack` then added its connections
to that empty state, and their timer asked a nil device about them. Lengthening the device's queue had the same shape. Every other writer checks for a device under the lock.

**Fix.** Both record nothing unless the device is still the one that they began with.

**Test.** `TestAWatchKeepsNothingOfADeviceThatWentDuringAStep` fails for both without the fix.

**Cost.** None.
