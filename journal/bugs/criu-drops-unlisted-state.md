# Whatever CRIU dropped passed, unless it was on a list

**Found by** an independent test of memory, which compared each moved program with a twin that stayed.

**Cause.** Nothing compared the copies. [inventory.md](../inventory.md) has the design that now does.

| Script, after `criu-move-` | Fix |
|---|---|
| `turns-a-semaphore-into-a-counter`, `cuts-an-eventfd-to-32-bits` | A semaphore is made anew, and given to each holder and epoll set. The count is in the inventory. |
| `strips-a-deleted-files-attributes`, `resets-a-processs-settings`, `leaves-multicast-groups` | In the inventory. |
| `resets-netlink-and-proxy-options` | In the tables of options. |
| `stops-a-threads-cpu-timer` | The image's clock names the thread. |
| `forgets-a-timers-overruns` | The waiting signal gets its count, and a timer that came due in the freeze is armed in the past. |
| `repeats-an-edge-and-a-watchs-number` | The target collects the events of sockets, pipes and eventfds that were ready and yet not on the source's ready list. inotify's counter is in the inventory. |
| `changes-a-childs-exit-signal` | The signal is refused. The ignored `SIGTRAP` is in the inventory: we had thought that the brake kept it, but the restore loses it too. |
| `drops-a-raw-sockets-packets`, `drops-a-dnotify-watch`, `changes-a-threads-directory`, `lifts-a-programs-traps` | Refused. `RDTSC` and `CPUID` are asked of each process's first thread only. |
| `makes-a-unix-peer-root` | [The connection is made again](move-changes-a-unix-peer.md). |
| `drops-a-reuseport-filter` | [Carried if it is classic BPF](move-drops-small-state.md), and otherwise refused. |

**Tests.** `TestStateIsCarried`, `TestWhatCannotBeCarriedIsRefusedUnharmed`, the scripts, and `holds-edge-triggered-server-never-stalls`.

**What failed.** The first inventory had every socket's `IPV6_MULTICAST_IF`. The kernel sets that by itself on a TCP connection, where no call can, so moves with a loopback connection aborted.

**Cost.** [inventory.md](../inventory.md) has the times. Tasks with what is now refused used to move, and lose it. The images' extra file has three more fields, which 0.5 ignores.
