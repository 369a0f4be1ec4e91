# A socket option that a restore could not set aborted every move

**How we knew.** A trial of real programs found that MinIO never moved. Its dry run said live, and each try froze it and aborted (`fast-open-option-aborts-every-move`).

**Cause.** Perch sets the options that CRIU omits after the restore. Linux takes `TCP_FASTOPEN_CONNECT` only before `listen`, which CRIU has called by then.
Nothing had ever set each option in each state, nor tried one before the freeze, nor read one back.

| Option | Verdict |
|---|---|
| Leave the option out for listeners | Rejected on paper. It does nothing there, but `getsockopt` would give another answer. |
| Listen in repair mode, which ignores a port's other sockets | Not possible. A listener cannot leave that mode. |
| **Stop the restored listener, set the option, and listen again** | **Chosen.** No packet reaches it yet. It must come while CRIU's connections still have `SO_REUSEPORT`, and before Perch restores its own, or `listen` finds the port taken. |

**The rest of the kind.**

- `TestEveryOptionCanBeGivenInEveryState` sets each option of the tables to six values, takes the socket into each of six states, in both families, and carries it to another.
- A raw socket of protocol 6, and a netlink socket of `NETLINK_XFRM`, which is 6 too, were taken for TCP. Their moves failed at `TCP_CONGESTION`.
- Linux shows some values that it does not take, such as a `tcp_rto_min_us` of over 200 ms from its sysctl. A refusal no longer counts if the socket has that value.
- `TCP_FASTOPEN_NO_COOKIE` was dropped in silence, and is now carried.
- The check before the freeze sets a listener's or UDP socket's options on a new socket beside it, once for each distinct set. So an option whose sysctl has since been turned off is refused by the dry run.
  Connections are left out, since the table shows that they take all that they are given.
- A port with a classic filter is refused before the freeze if a socket has `SO_LOCK_FILTER`, under which the filter cannot be attached, or `TCP_FASTOPEN_CONNECT`, which could change its place.
- Every option is read back on the target, but for seven that Linux rounds to its own ticks or changes by itself.

**Still found only in the freeze:** a listener's congestion control that the target's kernel lacks.

**Cost.** One `getsockopt` for each option that differs from its default, and one `pidfd_getfd` for each socket where there was one for each option. The script's client waited 51 ms with the option, and 54 without.
