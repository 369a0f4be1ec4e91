# A restore made four more things only in part

**Found by** an independent test of moves.

| How it showed | Cause | Fix |
|---|---|---|
| A Unix socket lost its ACL, and a group that was shut out could connect (`move-drops-a-sockets-acl`). | CRIU binds it anew. | Its mode and attributes are in [the inventory](../inventory.md). |
| A container's semaphore stayed held after its holder's death, and a removed segment was never freed (`move-forgets-a-semaphores-undo`, `move-revives-a-removed-segment`). | CRIU keeps neither `SEM_UNDO` nor `IPC_RMID`. | Both are in the inventory. One `semop` raises and lowers the semaphore, with `SEM_UNDO` on one half. |
| A listing in a container's root ended early (`move-makes-a-listing-skip-files`). | The check opened the directory again, but in an overlay a place counts in the list that the task's own descriptor has made. | It reads the rest through that descriptor, and puts its place back. The move then aborts, as for any other order. The brake notes the place first. |
| A Go program could not move from a cgroup that the target lacked (`go-program-never-moves-from-its-own-cgroup`). | Go keeps its CPU limit open, and CRIU opens files by their paths. | The target opens that of the program's new cgroup. It was run on version 1 only. |

**Tests.** `TestFilesThatCRIUMakesAnewAreAsTheyWere` (`socket_attribute`), and the scripts.

**Cost.** Not measured apart from the inventory's. A semaphore's time of last use becomes that of the move.
