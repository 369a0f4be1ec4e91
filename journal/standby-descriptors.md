# A standby's other descriptors

**The problem.** A census of real programs showed that the first engine left MongoDB, MySQL, BIND, HAProxy and most trees to CRIU for one descriptor or timer each. That cost them freezes of 300 ms and more.
All of these are made in the freeze, since a program has few, and they depend on its files.

## Unread messages

`MSG_PEEK` shows only a socket's first datagram.

| Option | Verdict |
|---|---|
| Walk the queue with `SO_PEEK_OFF`, as CRIU does | It changes the source, so a killed mover would leave a program whose peeks move. It also shows an empty datagram only once. |
| Read the queue and write it back | A killed mover loses data. |
| Read the buffers in the kernel's memory | **Chosen.** It changes nothing, and gives each Unix message's sender and each UDP packet's headers. Data in pages has no address, so a datagram of over about 3.7 KiB is carried only if it is first, or came in fragments. |

The kernel may check a UDP checksum only as the packet is read, so the source checks it. A damaged datagram is refused, and never made whole.

**A mistake.** `datagrams.Refill` was written for CRIU's mover, all of whose threads are in the task's namespace. From a standby's mover its spare thread sent to the *host's* loopback. The first test showed it. It now enters the socket's own namespace.

## Unix sockets

The standby binds, listens, connects and accepts by itself, so `SO_PEERCRED` is right with no forging. The witness compares it.

Only a bind can make a socket's file, so the copy that came with the task's files is removed first. A datagram socket's `connect` tells whether anything is bound to that copy, and no listener hears of it. If something is, the hosts share the file, and the move goes to CRIU, which can put it aside and back.
The file then gets its owner, mode and times, and is renamed, linked or removed as its source's was. HAProxy renames its own, and supervisord links.

## UDP

A port that the kernel chose is given up by a disconnect, and one that a bind chose is not. So the copy binds to port 0 with `IP_LOCAL_PORT_RANGE` narrowed to the source's port. The witness passes over that bit, so only the row `udp-sockets` would show it.

BIND sets `IPV6_MTU`, which `getsockopt` does not show. The witness refused its first move, and let its second pass: **CRIU had dropped the option in between.** Both engines now carry it.

## FIFOs

An independent test found that the first version **lost the unread data of a FIFO of which the task had only the writing end,** as between two readers. The engine and the witness had both been written for plain pipes, where only a reading end's data counts. Both now look at a pipe that has no reader.

## Files without names

A memfd or a deleted file of up to 4 MiB is sent whole in the freeze. A deleted one is made under its old name, which is removed at once, so a file that has since taken that name sends the move to CRIU.

A deleted file of a tmpfs that is mapped shared is copied ahead as a memfd is. Every semaphore of Python's is one, so Celery and `multiprocessing` need that. Celery also maps a deleted file on its overlay, which still sends it to CRIU.

## The runtime's streams

A descriptor counted as the runtime's if it had that name. But a daemon opens `/dev/null` or `/dev/stderr` again and puts that in its place, and its workers then share another open file than its parent has. The witness refused nginx under a shell for that. A process now keeps its inherited stream only if `kcmp` finds it the same as its ancestors'.

## inotify

The kernel knows a watched file only as an inode. Its path comes from a handle, or on an overlay from a search, which is made once in the rounds. The copy gets its watches last, so it hears nothing of its own making.
[A change in between](bugs/move-hides-the-freezes-file-events.md) is looked for from both ends.

| Change | Found by |
|---|---|
| To the source's files, or to shared ones, from the stop | The source's own watch. It is asked after the files have been sent, and every millisecond until the release. |
| To the target's copy, after it has arrived | The search by times that CRIU's moves use |

To set the copy's watches in the rounds was the other way. They would hear the files arriving, and nothing in a queue says which events came after the last of those, so it gains nothing.

**A close can be reported late, and so out of order.** `IN_CLOSE_WRITE` comes with a file's last reference, and whoever reads a running process's descriptors holds one for a moment, as a mover does in its rounds. That cause is by reading. A task that closed a file and renamed it heard of the rename first once in 145 moves. With a hundred times the activity and a wait for the late event, it happened in two of three tasks in 238 moves with faults of movers, and no event was lost. It is not fixed.

## Connections to the task itself

Nobody holds loopback's packets. CRIU's moves put up a firewall for the freeze, which costs milliseconds at each end.

| Option | Verdict |
|---|---|
| The same firewall | It costs more than the rest of a standby's freeze. |
| Flush the delayed acknowledgements with `TCP_QUICKACK` | It changes the source, and by reading, Linux sends none while data is unread. |
| Restore unacknowledged data, and let TCP repeat it | Data that moved between the readings of the two ends would be lost. |
| Require that each end has received all that the other has written, and make both as if that had been acknowledged | **Chosen.** What was written cannot change in the freeze, and neither copy has anything to say before the other exists. |

The ends may be in two containers of a pod, so the check follows all their last rounds. A connection that is opening, closing, or too full to have taken all its data sends the move to CRIU, and only the freeze finds that.

## Node's ring

A ring's counters can only be raised, by requests, at about eight million a second. CRIU's moves do that in the freeze, and so stop at four million. A standby's ring is made in the rounds and follows its source, so the limit is 268 million.
**A wrong guess** was that the mover could keep the ring and pass it in at the end. Linux refuses to send an io_uring over a socket.

## Declarations

| Member | Why it is not compared |
|---|---|
| A connection's `fastopen_connect` | An accepted socket inherits it, as MinIO's do. Setting it before a restore's `connect` would leave a request behind that no other socket has. It shapes only a handshake. |
| A second opening of the runtime's pipe, as for `/dev/stdout` | It is compared as the runtime's own descriptors are. |
| `snd_una` of a connection over loopback | The other end's `rcv_nxt` is compared, and is checked against this end's `write_seq`. |
| A listener's `write_seq` | It sends nothing, and to stop listening for a moment changes that number. |
| A pipe's `O_LARGEFILE` | Only `F_GETFL` shows it. PHP-FPM's master puts a second opening in place of its stream, the copy keeps the runtime's, and the workers hold it under another number. |

## Real programs

These are freezes in ms from the census, two moves each, under Podman on three cores of a busy machine. The runs were not in turn, CRIU's were by another binary on other cores, and up to 15% of the time was stolen. So they show the engine, and only roughly the gain.

| Program | By CRIU | By a standby |
|---|---|---|
| MongoDB | 1,074 and 948 | 30 and 24 |
| etcd | 318 and 487 | 51 and 66 |
| Prometheus | 323 and 209 | 32 and 52 |
| Node with its ring | 621 and 1,248 | 36 and 42 |
| HAProxy | 328 and 341 | 51 and 30 |
| PHP-FPM with nginx | 711 and 533 | 50 and 80 |

Still left to CRIU were RabbitMQ, for one more fired one-shot watch on a file that was not identified; supervisord, for a message with credentials that waits at rsyslog's socket; Celery; and Varnish, for `mlock`. The first two are found only in the freeze. BIND and `multiprocessing` were not run again after their fixes.

## Not done

- A Unix connection that one process of a tree has made to another's listener. One standby makes both ends, so `SO_PEERCRED` is wrong at one, and the witness refuses. Each would have to make its own end, in two more steps of the freeze.
- A connection or a descriptor that waits in a Unix socket. Each lasts a moment, and the next attempt usually passes.
- A named semaphore that still has its name, multicast groups, and a directory that has been read.
- Most of these exceptions are found only in the freeze, so a task that always has one is frozen twice in vain before CRIU takes it.
- The random test has Unix and UDP sockets, memfds and a POSIX timer. It lacks FIFOs, inotify, loops, netlink, pidfds and rings.
