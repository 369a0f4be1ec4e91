# A move dropped more of a process's state

| Fault | Found by | Cause | Fix | Case of `TestStateIsCarried` |
|---|---|---|---|---|
| `move-forgets-a-multicast-interfaces-index` | An independent test of processes | `IP_MULTICAST_IF` reads back an address, and not the index. | The index is read from the kernel, and its interface's name is in [the inventory](../inventory.md). So are those of `IP_UNICAST_IF` and `IPV6_UNICAST_IF`, which were lost too. | `chosen_interfaces` |
| `move-drops-a-watchs-flags` | Reading CRIU | It masks out `IN_ONESHOT` and `IN_EXCL_UNLINK`. | The target adds them. It finds the file by its handle or, in an overlay, by its inode. | `watch_flags` |
| An unreported ICMP error was gone (part of `move-still-disturbs-a-program`) | The manual's caveats | No image has it, and no option sets it. | The target sends the socket such a message over loopback. A queue of `IP_RECVERR` ends the freeze. | `icmp_errors` |
| A classic reuseport filter was refused (`criu-move-drops-a-reuseport-filter`) | The list of refusals | No call shows it. | Its code and each socket's place are read from the kernel, and compared. eBPF, and an order that CRIU would not keep, are still refused. | `steered_port` |
| A blocked stop signal for one thread was lost | Reading the code | `SIGCONT` discards it, and only the process's were sent again. | The brake notes those of threads, and picks no tripwire among them. | `threads_stops` |
| A parent heard of one death twice | Reading the code | Zombies were listed before any process was stopped, so a later one seemed to be news. | Each parent's are listed once it has stopped. | `parent_told_late` |

**Before Linux 6.1,** a lock that only a mapping keeps was lost without a word, since an iterator takes no filter there. All areas are then listed, and those of the process's address space picked out.
`TestAreasAreFoundWithoutAFilterToo` takes that path on a newer kernel. No older one was run.

**Cost.** Up to five more looks at each socket that CRIU dumps, after the dump. A target of 0.5 ignores the new facts.
