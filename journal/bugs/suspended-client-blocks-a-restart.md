# A suspended `ctr events` kept a container stopped

**Found by** [a review of the records](../admitted-bugs.md). `suspended-client-blocks-a-restart` then showed it.

**Cause.** An aborted cold move [waits for every client of containerd that has an unread reply](client-deletes-a-container-in-a-cold-move.md), since that may be about to delete the container.

**Fix** (`containerd/others.go`). It no longer waits for a `ctr` whose command only shows things: `events`, or a `list`, `info`, `ps` or `metrics`.

**Still open.** Any other program that is suspended with an unread reply holds the restart up (`suspended-monitor-blocks-a-restart`). A client that follows events may delete a container at its exit, as Docker does, and nothing tells it from a monitor.
A bound on the wait would bring back the deletion that the wait prevents.

**Tests.** The first script, and `TestOnlyACtrThatShowsThingsIsAnOnlooker`.
