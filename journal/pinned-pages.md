# Copying ahead beside direct I/O

## The problem

A device writes to a pinned page without a fault. The kernel marks the page as it pins it, so a page that was pinned before a scan, and sent after it, could still change unseen.
Any process with `O_DIRECT`, AIO or io_uring therefore had all its memory copied in the freeze. In the census that was 4 s a GiB for MySQL, and 3.3 s for a current Node, whose ring pins nothing at all.

| Option | Verdict |
|---|---|
| Hash all memory in the freeze | It grows with the task: seconds for a database of 32 GiB. |
| After each scan, wait until the requests that were under way have ended | The kernel keeps only counts, so a busy database may never be seen idle. |
| Send each page twice | It doubles the copy, and a slow request can outlast both. |
| **Read each page's count of pins between its protection and its reading** | Chosen. It is exact, and costs nothing in the freeze. |

## How pins are read

`pagemap` gives a page's frame, and a BPF program reads 256 counts in one call (`peek/frames.go`). A page that is pinned is sent anyway, and again in the next round.

- A pinned folio is neither moved nor split, so a pin that lasts through the look cannot be missed. One that ends sooner has delivered its data before the reading.
- The test machines' kernel hides its data symbols, so `vmemmap_base` cannot be looked up. It is worked out from a page that is lent to a pipe.
- Kernels encode a tail page's link to its head in different ways. So the head is found by alignment: it is the nearest aligned frame that has references.
- Only a process that has ever pinned a page, or has the means, is looked at.

NFS, FUSE and 9P take a plain reference for direct I/O, which looks like the swap cache's. Those are still copied in the freeze.
One gap is left, by reasoning: a file of those kinds that is opened, read and closed between two checks, while its request is still under way.

`process_vm_writev` pins too. So the search of all the machine's threads for that call could go. It had been wrong in practice: any mover that was staging pages made it give up on such a task.

## Requests that are under way in the freeze

CRIU carries an AIO context with its ring, but nothing waited for its unfinished requests. A copy would have waited for their events for ever. A pending `IOCB_CMD_POLL` was always lost so.
A loss of a read was not seen: in 15 moves of a program that keeps 16 under way, all had ended before the dump. A slow disk would be needed.

The freeze now waits for them, and a poll is refused. The count is a per-CPU reference, and `__per_cpu_offset` is hidden too, so the offsets come from a per-CPU map.
A wrong guess was that an idle context has one reference. It has two, and every move then timed out.

## An open memfd

A JVM with ZGC keeps its heap in a memfd, and .NET its compiled code. CRIU copies an open one whole in the freeze.
A standby treats a mapped one as it does anonymous shared memory, and opens its descriptors from that copy. Its pages are hashed, since `write` changes them unseen by any page table.

Tomcat with 1 GiB under ZGC then froze for 132 and 139 ms, and .NET for 78 and 108 ms, where CRIU took 1.2 and 1.6 s. Each is one run of the census, on four shared cores.
.NET's file is 2 TiB long and nearly empty, so the hashes are mapped without a reserve. A file that changes its size is copied afresh.
