# A CRIU move left a socket's other directory or hard link dead

**Found by** independent tests of the CRIU mover's mends.

**How it showed.** The path refused connections after the move (`criu-move-kills-a-socket-in-another-directory`, `criu-move-kills-a-sockets-hard-link`).

**Cause.** CRIU binds the name that the socket was first given. The check for renamed sockets compared only the last part of that, and accepted several links.

**Fix.** The move aborts if the file has several links, or an absolute name's directory no longer resolves to the one that holds it.

**Test.** Three cases of `TestARenamedSocketIsRefused` fail without it. The one with a hard link used to expect a move, which was the bug. Both scripts now hold.

**Cost.** Such programs no longer move. Nor, by argument, does one that bound an absolute name inside a `chroot` of a child's, which CRIU would bind elsewhere.
