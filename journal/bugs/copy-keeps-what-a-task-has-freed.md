# A move kept a container charged for memory that was not its own

**Found by** a test whose report was lost. It said only that containers were killed "because a copy held what they had freed", or were "charged a pod's /dev/shm". So we read every place that holds or charges a task's pages.
Our first guess was the target's stage, but a full stage only aborts a move. The holds that can kill are at the source.

| Where | What was held | Fix |
|---|---|---|
| Source | Shared memory that the task had unmapped. The mover kept a descriptor and a mapping until the end of its next round. | It is open only while 256 KiB are read. |
| Source | A deleted file of a tmpfs, by the mapping that compares it from round to round, or by the descriptor that was sending it. | An inotify watch replaces the mapping, and empties the descriptor, at the deletion. |
| Target | Pages that a round had found freed, if that round was then given up. | Their drops are still sent. |
| Target | The rest of a huge page of which a part was dropped, until memory ran short. | `MADV_COLD` splits it first. |
| Target | All of a pod's `/dev/shm` was charged to its first container: 48 MiB, where it had written 24. | A helper allocates it in a cgroup of its own, beside the containers'. When that is removed, the charge stays with the pod. |

**A pod's `/dev/shm`** could be charged page by page as it was, from `/proc/kpagecgroup`. That was not built. A container now has more room than it had until it writes those files anew, and the pod's limit and the size of the tmpfs still hold.

**Cost.** Hashing shared memory through `pread` is slower than through a lasting mapping. With 512 MiB of it, on four cores, a freeze of 86–116 ms became one of 116–157.
To keep the mapping, something would have to say when the task unmaps. Nothing does, and a mover that polls for it may be starved just when the task allocates. A file has inotify for that, so files keep their mappings.

**Also found.** The stage asked its file which pages it had. Where tmpfs uses huge pages, that lists the zeros around them too, which would have replaced a process's pages. It now keeps its own list.

**Tests,** each seen to fail without its fix but the last: `TestSharedMemoryThatTheTaskUnmapsIsFreedAtOnce`, `TestAFileThatIsDeletedFromATmpfsFreesItsRoomAtOnce`, `TestARoundThatIsGivenUpStillDropsWhatTheTaskHasFreed`,
`TestPagesThatAreDroppedFromAHugeOneAreFreed`, `TestNoContainerIsChargedForAllOfItsPodsSharedMemory` and `TestAFileStoreListsOnlyThePagesThatWerePut`. They show the hold or the charge, and not a kill.
