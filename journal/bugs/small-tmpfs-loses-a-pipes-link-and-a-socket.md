# A small tmpfs lost a pipe's link and a socket's file

**Found by** an independent test of moves, with `small-tmpfs-loses-a-pipes-link-and-a-socket`.

**How it showed.** After a live move a pipe's two names were two pipes, and the file of a closed socket was gone.

**Cause.** A small tmpfs with anything unusual in it was left to CRIU, which packs it with tar.

**Fix.** It is copied ahead, like a large one. One that gets such files only during the move is carried if it can be, and otherwise the move asks to be tried again.

**Tests.** The script, `holds-server-in-a-tmpfs-through-moves` and `TestWhatTarWouldLoseIsCarriedOrRefused`.

**Cost.** None in formats. The freeze was not timed.

An unusual tmpfs [still lost both](unusual-tmpfs-loses-a-pipes-link-and-a-socket.md).
