# `lsof` makes a busy Node unmovable

**Found by** an independent test of [the carrying of libuv's io_uring](current-node-never-moves-live.md). Before that, every current Node was refused.

**How it showed.** After 6 to 16 runs of `lsof -p`, a Node with some hundred new connections a second had an `iou-wrk` thread, which outlasted 15 idle seconds. Three moves in a row aborted, while the dry run exited 0.

**Cause.** A thread of the kernel's cannot run CRIU's code, and only the freeze looked for one.
The trigger is inferred: a reader of an epoll set's fdinfo holds its mutex, so the ring hands a request to a worker. 150 dry runs and 10 moves did not cause it.

**Fix of the forecast.** The check before the freeze, and so the dry run, now reads the name of each thread of a process that has a ring.

**Still open.** Such a Node moves only cold. No attempt was made to end that thread.

**Tests.** The script of this name, which needs `NODE`, and `TestARingThatCannotMoveIsFoundBeforeTheFreeze`.
