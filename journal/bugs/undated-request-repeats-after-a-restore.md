# A request with an undated id takes effect again after a restore

The script is `undated-request-repeats-after-a-restore`.

**How it shows.** A JSON client creates a task under an id of its own, after the backup. The store is restored, the client repeats the request, and there are two tasks.

**Cause.** Only the replicas keep request ids, so those since the backup are lost with their disks.

**No rule of the restored store can tell a repeat from a new request.** Take two histories after one backup. In one a request with the id X creates a task, and in the other the same request with the id Y does. The backup, the routers and the hosts end the same in both.
X then arrives: it must do nothing in the first, and is a new request in the second. So the store must either hold back new requests too, or have kept the ids somewhere else.

**Tried: hold back both.** A build answered unknown to every undated id that a restored store did not recall. The script held, but a new request with an undated id was unknown too, and created nothing.
To be right, that must last for the ten minutes that an id is good for. Programs written for the release date no ids, so they could not restart lost tasks for ten minutes after every restore or vouch. It was left out.

**Dropped on paper: keep the ids on the routers.** Every write would need an entry in the feed, and would have to wait for a router before it is confirmed. It would still fail when the routers' tables are lost with the store.

**Later.** Both are now held back for those ten minutes. An undated id that is repeated after them takes effect again (undated-request-repeats-after-ten-minutes), as it would with no restore,
and no more is promised. But the Go client adds a date to a caller's id, and the command advises repeating that. Dated in the ninth minute and repeated in the eleventh, it was carried out.
An independent test of the fixes gave that lead. Such an id now keeps the answer that it had when it was dated: `TestAnIDThatWasDatedJustAfterARestoreIsNeverCarriedOut`.
