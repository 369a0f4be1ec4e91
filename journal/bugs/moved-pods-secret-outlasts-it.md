# A moved pod's Secret outlasted it

**Found by** a reading of the fix for what a pod owns.

**How it showed.** A pod owned a Secret, moved, and was deleted. The Secret stayed.

**Cause.** The controller hands over only the five kinds that it may read, and has the garbage collector orphan the rest.

**Fix.** The webhook for owners also sees the collector's change, and puts the twin in the place of the old record. Letting the controller list and edit everything was rejected, since that includes all Secrets.
The webhook stops two minutes after the old record's deletion. Otherwise an admission rule that refused the new owner would keep that record, and so its name, for good.

**Tests.** `moved-pods-secret-outlasts-it` and `TestWhatAnOldRecordOrphansPassesToItsTwin`.

**Cost.** The webhook sees such objects, and the old record stays while no controller runs.

**Still open.** [A late collector orphans them as before](late-collector-orphans-a-moved-pods-secret.md).
