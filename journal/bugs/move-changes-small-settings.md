# A move changes a few small settings

**Found by** a reading of the journal. It is **open**.

**How it shows.** After a move, a connection reads `IPV6_V6ONLY` as set and `TCP_FASTOPEN_CONNECT` as clear, and under CRIU a mapped memfd has lost its name (`move-changes-small-settings`).

**Cause.** A restore binds a connection to its own address, which sets the first. Nothing sets the second before the restore connects. A memfd that has no descriptor is copied ahead as anonymous shared memory.

**What was tried,** on Linux 7.3, with a socket in repair mode:

| Attempt | Result |
|---|---|
| Set either option after the restore | `EINVAL`. Linux takes the first only from a socket without a port, and the second only from one that is not connected. |
| Bind the wildcard address, and let `connect` choose the source | `IPV6_V6ONLY` stays clear, and the address was right over loopback. |

**Left to build.** The second attempt could mend `IPV6_V6ONLY`. But a socket cannot give up a bound port, so a wrong choice of address would fail the move, and CRIU's own connections need their images edited.
That would put every accepted connection at risk for an option that has no effect on it. Fast Open could be set before `connect` in package `tcprepair`, but not in CRIU. A memfd could keep its name only if it were not copied ahead, or if the target wrote CRIU's images of memfds itself.

**Test.** The script, which is expected to fail.
