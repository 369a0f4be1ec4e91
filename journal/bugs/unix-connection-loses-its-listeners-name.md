# A Unix connection lost its listener's name

**How we knew.** CRIU's source restores every connection as a socket pair, and binds neither end. `move-renames-a-unix-connection` showed it.
[A first cure](move-changes-a-unix-peer.md) was undone for its cost, which [batches](many-unix-connections-lengthen-the-freeze.md) have now removed.

An accepted socket gets its name from its listener, at the moment of the `connect`. So each named connection is made again through a listener with that name.

| The name | The listener | Why |
|---|---|---|
| A path | The mover's own, bound in a tmpfs that is mounted nowhere, from a thread that has that as its root | A socket keeps only the name's text. The task's own listener may have been closed, renamed, or closed to that user, and its directory may have gone. The task's files are not touched. |
| Abstract, and the task still listens there | The task's own, which listens again afterwards | No other socket can have that name. |
| Abstract, and free | The mover's own | It is closed before the task runs. |

A client that had bound a name of its own gets that back in the same way.

**What each took.**

- The client's process must make the call, and the tmpfs is not among its mounts. It is lent the root's descriptor, and connects through `/proc/self/fd`. One without `/proc` changes its directory for the call.
- The mover's socket file is deleted at once, so that the next dump finds what it finds of any server that has removed its socket. We feared that CRIU would fail on a mount that it does not know. It does look for that mount, but ignores the failure for a deleted file.
- Clients that wait at the task's own listener are ahead of ours. At first that aborted the move, which a server that serves one client at a time would have met for ever. They are now taken out, and queued again in their order.
- Names are read byte for byte, since Go's library cuts an abstract one at its second zero.

| Option | Verdict |
|---|---|
| Use the task's own listener for paths too | That was the first cure. It keeps no name whose listener has gone. |
| Bind the restored end in place | It needs no visit, but an abstract name would then be taken, which after `accept` it is not. |

**Tests.** `TestUnixConnectionsKeepTheirNames` moves seven shapes three times each, and `holds-containers-unix-connections-keep-their-names` does so under Podman. SELinux, which may forbid a container the mover's socket, has not been run.

**Cost.** About 0.4 ms for each accepted connection. One within a single process used to cost nothing. A source of 0.6 sends no names, and a target of 0.6 ignores them.
