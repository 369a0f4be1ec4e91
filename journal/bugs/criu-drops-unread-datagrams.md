# A CRIU move drops the datagrams that wait unread

**Open.** Found by a reading of the documents, which admit it. The script is `criu-drops-unread-datagrams`.

**How it shows.** Ten UDP datagrams waited in a program's socket when it moved. It then read none, and all ten without the move. UDP allows a loss, but the network lost nothing.

**Cause.** The checkpoint has no UDP socket's queue, and the agents hold only what arrives after the freeze.

**The next thing to try.** The supervisor already borrows each socket in the freeze. It could peek at the queue with `SO_PEEK_OFF`, and the target could deliver those datagrams ahead of the held ones. That was not tried.
