# A pod with a UDP socket connected to a Service got no standby

**Found by** [a run of every script](../all-scripts-at-0-8.md), in the log of `moved-udp-socket-keeps-its-old-nodes-backend`. Release 0.7 has the same code.

**How it showed.** The pod, like any client of statsd, was frozen twice for standbys that were then refused, and used up two twins. Only then did CRIU move it.
The reason was `sk_mark: 0x7071309c in the source, and 0x70000000 in the copy`.

**Cause.** A socket's mark names the Service that it has dialled. The standby set the mark, and then connected the socket to the Service's backend.
The node's program takes that for a socket which now names a backend itself, and clears the mark. The comparison of the two copies caught it, so no answer was wrong.

**Fix.** The standby connects without the mark, by `sockets.Untranslated`, as the code for CRIU does. It costs one `getsockopt` in the freeze for each connected UDP socket.

**Test.** `pods-connected-udp-socket-gets-no-standby` failed without the fix. The older scripts accept either engine, which is why none had shown it.

**Wrong guess.** A TCP socket that is still connecting also gets its options first, so it was expected to fail alike. A pod with six clients of a stopped backend moved by a standby with no change, and all six were served.
