# A late garbage collector orphans a moved pod's Secret

**Found by** the author of [the fix that left it](moved-pods-secret-outlasts-it.md) (`late-collector-orphans-a-moved-pods-secret`). It is open.

**How it shows.** A pod moves and is deleted while the collector is paused. Its Secret stays.

**Cause.** The webhook hands an object over only to a living pod, and only for two minutes after the move.

**Not tried.** It could name a twin that has gone, but cannot tell whether that was deleted with `--cascade=orphan`. Keeping an object too long is the safer mistake.
